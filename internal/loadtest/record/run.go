// Package record defines what a load run writes to its directory. Metrics, reports and audits read
// nothing else, except the store histories and disks that Node names.
//
// Every time is an offset from the scenario's time 0, and is negative during the warm-up. Regions,
// shows and replicas count from 1. Every other index counts from 0. Times that are compared between machines are on the
// shared clock, which is that of the first machine.
package record

import (
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/loadtest/system"
)

// Version is the version of the record format.
const Version = 4

// Never is the time of something that did not happen.
const Never = experience.Never

// The values of Run.Client.
const (
	ClientSDK     = "sdk"
	ClientSDKCold = "sdk-cold"
	ClientWHEP    = "whep"
)

// Run is everything that one execution of a scenario with one seed observed.
type Run struct {
	// ScenarioText is the scenario file. Read parses it into Scenario.
	ScenarioText string
	Scenario     *scenario.Scenario
	ScaleName    string
	// Scale is the scale after shrinking.
	Scale scenario.Scale
	// ShrinkFactor is 1 for a run at full scale.
	ShrinkFactor float64
	Seed         uint64
	Client       string
	// ExternalServer is true if the run drove another server by URL. Nodes then has one relay per
	// process ID given, and no stores.
	ExternalServer bool
	// StartTime is the wall time of time 0.
	StartTime time.Time
	// WallClockSamples ascend by Time. A run across hosts uses Host.ClockBounds instead.
	WallClockSamples []WallClockSample
	// EndTime is when observation ended. It is at least duration_s: taps that have no frame by then
	// are followed until their first frame or until they give up.
	EndTime time.Duration
	// Unemulated lists the fields that the runner could not emulate. They make the run partial.
	Unemulated []string
	// Hosts is empty for a run on one machine. Otherwise the records cover the nodes and viewers of the host with
	// HostIndex, until a merge, and RemoteShare of the viewers were free to join at another host.
	Hosts       []Host
	HostIndex   int
	RemoteShare float64

	// BackboneRTTs is indexed by two regions, each less 1. It is empty for an external server.
	BackboneRTTs [][]time.Duration

	Nodes       []Node
	Shows       []Show // Shows[0] is show 1.
	Faults      []Fault
	BadInputs   []BadInput
	Bottlenecks []Bottleneck
	Backend     Backend
	Generator   Generator
	Viewers     []*Viewer // Ordered by ID.
}

// NodeIndex is an index into Run.Nodes.
type NodeIndex int32

// UnknownNode stands for an address that belongs to no node.
const UnknownNode NodeIndex = -1

// Node is one node of the cluster, across its restarts.
type Node struct {
	Name string
	// Role is "gateway", "relay" or "store".
	Role   string
	Region int
	// Zone is 0 in a scale without zones.
	Zone int
	// Host is an index into Run.Hosts.
	Host int
	// Ingest marks an extra relay that hosts publish to.
	Ingest bool
	// Replica is 1 to 3 for a store.
	Replica int
	// DataDirectory and HistoryFile belong to a store, and are relative to the run's directory.
	DataDirectory, HistoryFile string
	// Samples has one entry per second, including one at time 0 and one at duration_s.
	Samples []ProcessSample
	// CounterSamples ascend by Time. They are empty unless the run samples counters.
	CounterSamples []CounterSample
	// Feeds lists the shows that a relay was still receiving at the end of the run.
	Feeds []Feed
	// CrashTimes lists when the process exited without a fault that explains it.
	CrashTimes []time.Duration
	CPULimits  []CPULimit
	// RefusalCounts is a relay's own count by reason at the end of the run, since its latest start.
	RefusalCounts map[string]int
	// Traffic is nil unless one process of the node answered at time 0 and at duration_s.
	Traffic *Traffic
}

// Traffic is what a node has counted from time 0 to duration_s.
type Traffic struct {
	GossipBytes, RPCBytes, DroppedGossipCount float64
	// SameZoneBytes and OtherZoneBytes are the frames that a relay has pulled from the relays of its region.
	SameZoneBytes, OtherZoneBytes float64
}

// MachineSample has the times of the run's cores since the boot.
type MachineSample struct {
	Time time.Duration
	system.MachineTimes
}

// CPULimit is a relay's mean CPU use before its first relay_cpu_limit, and during the one from Start.
type CPULimit struct {
	Start                    time.Duration
	BaselineCores, UsedCores float64
}

// ProcessSample is a process's resource use, as the kernel reports it.
type ProcessSample struct {
	Time time.Duration
	// CPUTime is user plus system time, summed over the node's processes so far.
	CPUTime time.Duration
	// KernelTime is the system time alone. RunQueueTime is how long the threads have waited for a core.
	KernelTime, RunQueueTime time.Duration
	ResidentBytes            int64
}

// Feed is one show on one relay.
type Feed struct {
	Show int
	// ChildCount is the number of downstream relays.
	ChildCount int
	// CrossesRegions is true if the parent is in another region.
	CrossesRegions bool
}

// Show is what one host published.
type Show struct {
	Name, Encoder string
	// Region is that of the publisher's first gateway, and Host the index into Run.Hosts of its machine.
	Region, Host int
	Kbps         float64
	GOP          time.Duration
	// FrameBytes and RTPBytes count the frames, and the RTP packets before encryption, that the host
	// produced from time 0 to duration_s, for the top rendition and the audio.
	FrameBytes, RTPBytes int64
	// Silences lists when the host sent no media: a late start or a host_reconnect.
	Silences []Interval
	// IsLate is true if the publisher should have been live at time 0, and had never connected.
	IsLate bool
	// Sessions, Cues and Ends are in order of time.
	Sessions []PublisherSession
	Cues     []Call
	Ends     []Call
}

// Interval is a period of time. End is Never if it outlasted the run.
type Interval = experience.Interval

// Bottleneck is a queue that several flows shared.
type Bottleneck struct {
	// Kind is scenario.BottleneckCell or the kind of a fault.
	Kind   string
	Region int
	// Link is a cell's index into Scenario.Links.
	Link int
	Interval
	// LoadRatios has the bytes offered over the capacity, for each second from Start to the last packet.
	LoadRatios []float64
}

// Fault is a scheduled fault as it was executed.
type Fault struct {
	Kind   string
	Region int
	// Interval ends when the fault was lifted or the node was started again.
	Interval
	// Nodes is the resolved targets.
	Nodes []NodeIndex
	// SharedStart is Start on the shared clock.
	SharedStart time.Duration
	// Detail is the disk of a store_kill, the drops of a relay_partition, or the phase of a key_rotation.
	Detail string
}

// Generator reports whether the load generator kept up from time 0 on.
type Generator struct {
	WorkerCount, CPUCount int
	// GRO is true if the viewers' sockets had UDP_GRO, which lowers the CPU time of relays on loopback.
	GRO bool
	GeneratorLoad
	// Samples and MachineSamples have the times of Node.Samples.
	Samples        []ProcessSample
	MachineSamples []MachineSample
	// BackboneUDPBytes and BackboneTCPBytes are the payload that the machine's proxies have carried between regions.
	BackboneUDPBytes, BackboneTCPBytes int64
}

// GeneratorLoad describes the generator's worst part: its viewers and hosts, or one of its proxy threads.
type GeneratorLoad struct {
	// LagP50, LagP99 and LagMax are the delays from the due time of a tap, packet or timer to its execution.
	LagP50, LagP99, LagMax time.Duration
	// PacketCount counts the datagrams that reached or left the generator's sockets. DropCount
	// counts those that the kernel dropped there, or that could not be sent.
	PacketCount, DropCount int64
}

// The limits beyond which a run is invalid.
const (
	MaxLagP99    = 20 * time.Millisecond
	MaxDropShare = 0.001
)

// IsValid reports whether the generator stayed within MaxLagP99 and MaxDropShare.
func (g *Generator) IsValid() bool {
	return g.LagP99 <= MaxLagP99 && float64(g.DropCount) <= MaxDropShare*float64(g.PacketCount+g.DropCount)
}
