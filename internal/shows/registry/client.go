package registry

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
	"github.com/liverelay/liverelay/internal/support/netdelay"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// pingTimeout is the time after which a client looks for another leader. It is that of an election.
	pingTimeout = 1400 * time.Millisecond
	// maxPingTimeout applies in a large fleet while the leader is slow, because new connections would make it slower. It
	// lets a client with publishers find another leader before its session expires.
	maxPingTimeout = 3 * time.Second
	largeFleetSize = 200
	// spareRedialInterval follows the end of a spare connection.
	spareRedialInterval = 10 * time.Second
)

// ClientOptions configures a Client.
type ClientOptions struct {
	// Node describes the client's session. A store has no session, and leaves it zero.
	Node state.Node
	// Voters are RPC addresses in the order of consensus.Options.Voters, and NearVoters those of them in the client's region.
	Voters, NearVoters []string
	RPCClient          *rpc.Client
	// GetRegionTime is the clock until the registry has answered.
	GetRegionTime func() time.Time
	Logger        *slog.Logger
}

// Client is a node's connection to the registry. It is safe for concurrent use.
type Client struct {
	options ClientOptions
	session state.SessionID
	wake    signal
	// sendInterval is that of the leader's latest message, in nanoseconds.
	sendInterval atomic.Int64

	mutex sync.Mutex
	// output collects the next message, and calls holds the requests that are queued or sent.
	output        clientMessage
	calls         map[uint64]*call
	lastRequestID uint64
	window        callWindow
	isConnected   bool
	// pingTime is that of the latest ping, and silenceTime is since when a pong has been due, or zero.
	pingTime, silenceTime time.Time
	isPingUnanswered      bool
	// pingDuration is that of the stream's latest answered ping, and minPingDuration that of its fastest. Both are
	// maxPingTimeout before the first.
	pingDuration, minPingDuration time.Duration
	// sessionCount and leaderTime are those of the leader's latest message.
	sessionCount             int
	leaderTime, redirectTime time.Time
	// voterOrder is replaced and never modified. It starts with the voter that has answered the latest query, in queryDuration.
	voterOrder    []string
	orderTime     time.Time
	queryDuration time.Duration
	clock         clockEstimate
	reports       reportTable
	events        eventQueue
}

type call struct {
	request
	// deadline is on the local clock, or zero.
	deadline time.Time
	isSent   bool
	// finish runs with Client.mutex.
	finish func(reply)
}

// NewClient returns a Client. Call Run next.
func NewClient(options ClientOptions) *Client {
	c := &Client{options: options, wake: make(signal, 1), calls: map[uint64]*call{}, silenceTime: time.Now()}
	c.reports = reportTable{latest: map[succession.ConnectionID]*trackedReport{}, unanswered: map[succession.ConnectionID]*trackedReport{}}
	c.voterOrder, c.window.limit = orderVoters(&options), maxCallCount
	c.events.available = sync.NewCond(&c.mutex)
	if options.Node.Name != "" {
		c.session = state.SessionID(rand.Uint64() | 1)
	}
	return c
}

// Run keeps a stream to the leader until ctx ends.
func (c *Client) Run(ctx context.Context) {
	for previousAddress := ""; ; {
		streamContext, closeStream := context.WithCancel(ctx)
		voter := c.findLeader(streamContext, previousAddress)
		if voter == nil {
			closeStream()
			return
		}
		previousAddress = voter.address
		err := c.runStream(streamContext, voter)
		closeStream()
		c.handleDisconnection()
		if ctx.Err() == nil {
			c.options.Logger.Info("lost the registry's leader", "error", err)
		}
		periodic.Sleep(ctx, rand.N(minRedialDelay))
	}
}

func (c *Client) runStream(ctx context.Context, voter *voterStream) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	defer voter.Close()
	stream, isNearLeader := newRedundantStream(ctx, voter.Stream, 1), slices.Contains(c.options.NearVoters, voter.address)
	c.mutex.Lock()
	c.isConnected, c.reports.mustOpenSession = true, c.session != 0
	c.output.Delivered = append(c.output.Delivered, c.events.recentSerials...)
	c.events.isNearLeader, c.pingDuration, c.minPingDuration = isNearLeader, maxPingTimeout, maxPingTimeout
	c.queuePing(time.Now())
	c.mutex.Unlock()
	tasks.Go(func() {
		periodic.Run(ctx, heartbeatInterval, func() {
			if !c.checkHeartbeat(time.Now()) {
				stream.Close()
			}
		})
	})
	tasks.Go(func() {
		sendMessages(ctx, stream, c.wake, func() (clientMessage, time.Duration) { return c.takeOutput(), time.Duration(c.sendInterval.Load()) })
	})
	for {
		var message leaderMessage
		encoded, err := stream.Receive()
		if err == nil {
			err = state.Decode(encoded, &message)
		}
		if err != nil {
			return err
		}
		if message.SpareKey != "" && !isNearLeader {
			go c.maintainSpare(stream, voter.address, message.SpareKey)
		}
		c.handleMessage(&message)
	}
}

// maintainSpare gives stream a spare connection for as long as it lasts. A voter that only forwards the stream refuses it.
func (c *Client) maintainSpare(stream *redundantStream, address, key string) {
	for ; stream.ctx.Err() == nil; periodic.Sleep(stream.ctx, spareRedialInterval) {
		if spare, err := c.options.RPCClient.OpenStream(stream.ctx, address, sparePath); err == nil {
			_ = spare.Send([]byte(key)) // runSpare fails too.
			stream.runSpare(spare)
		}
	}
}

func (c *Client) queuePing(now time.Time) {
	c.output.IsPing, c.isPingUnanswered, c.pingTime, c.silenceTime = true, true, now, cmp.Or(c.silenceTime, now)
	c.wake.raise()
}

// checkHeartbeat sends a ping if one is due, and reports whether the leader is alive.
func (c *Client) checkHeartbeat(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reports.wasRefused {
		c.reports.wasRefused, c.reports.mustOpenSession = false, true
	}
	isBusy := len(c.reports.latest) > 0 || len(c.calls) > 0 || c.reports.mustOpenSession
	switch {
	case c.isPingUnanswered:
		c.wake.raise() // The leader needs the heartbeat also if its own messages are late.
		timeout := pingTimeout
		if c.sessionCount > largeFleetSize {
			timeout = min(max(timeout, 3*c.pingDuration), maxPingTimeout)
		}
		return now.Sub(c.pingTime) < c.options.RPCClient.GetDelayMeter().Extend(now, timeout, netdelay.ConnectionRoundTrips)
	case isBusy || now.Sub(c.pingTime) > idleHeartbeatInterval-heartbeatInterval/2:
		c.queuePing(now)
	}
	return true
}

// queueRequest requires mutex.
func (c *Client) queueRequest(added *call) {
	c.lastRequestID++
	added.ID, c.calls[c.lastRequestID] = c.lastRequestID, added
	c.output.Requests = append(c.output.Requests, request{ID: added.ID})
}

func (c *Client) takeOutput() clientMessage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queueReports()
	message, queued := c.output, c.output.Requests
	message.Session, message.EventWindow, message.Requests = c.session, c.events.window, nil
	message.IsNearLeader, message.RoundTripTime = c.events.isNearLeader, c.minPingDuration
	c.output = clientMessage{}
	for _, request := range queued {
		switch pending := c.calls[request.ID]; {
		case pending == nil:
		case !pending.deadline.IsZero() && c.clock.localTime.IsZero(): // The deadline needs the first pong.
			c.output.Requests = append(c.output.Requests, request)
		default:
			if !pending.deadline.IsZero() {
				pending.Deadline = c.clock.convertTime(pending.deadline).UnixMicro()
			}
			pending.isSent, message.Requests = true, append(message.Requests, pending.request)
		}
	}
	return message
}

func (c *Client) handleMessage(message *leaderMessage) {
	c.mutex.Lock()
	handleDecision := c.reports.handleDecision
	if message.IsPong {
		c.clock.addSample(c.pingTime, time.Now(), time.UnixMicro(message.Time))
		c.isPingUnanswered, c.silenceTime, c.pingDuration = false, time.Time{}, time.Since(c.pingTime)
		c.minPingDuration = min(c.minPingDuration, c.pingDuration)
		c.window.finishInterval(c.lastRequestID)
	}
	c.sessionCount, c.leaderTime = message.SessionCount, time.UnixMicro(message.Time)
	c.sendInterval.Store(int64(message.SendInterval))
	c.events.addEvents(message)
	c.mutex.Unlock()
	// The decisions precede the replies, so that MeasureSilence is not 0 before the origin has its answer.
	for _, decision := range message.Decisions {
		if handleDecision != nil {
			handleDecision(decision)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, answer := range message.Replies {
		if c.calls[answer.ID] != nil {
			c.window.recordResult(answer.ID, false)
		}
		c.finishCall(answer)
	}
	if c.output.CueIndex = max(c.output.CueIndex, message.CueIndex); c.output.CueIndex != 0 || len(c.output.Requests) > 0 {
		c.wake.raise()
	}
}

func (c *Client) finishCall(answer reply) {
	if pending := c.calls[answer.ID]; pending != nil {
		delete(c.calls, answer.ID)
		pending.finish(answer)
	}
}

// handleDisconnection fails the calls that were sent, because a repetition could undo a later call's effect.
func (c *Client) handleDisconnection() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isConnected, c.silenceTime = false, cmp.Or(c.silenceTime, time.Now())
	for id, pending := range c.calls {
		if pending.isSent {
			c.finishCall(reply{ID: id, Refusal: &state.Refusal{
				Status: http.StatusServiceUnavailable, Message: "the connection to the registry's leader was lost",
			}})
		}
	}
	c.reports.wasRefused, c.window.interval = false, callCounts{}
	c.output.CueIndex, c.output.Failed, c.events.queue = 0, nil, nil
}

// GetTime returns the registry's time, or the region's until the registry has answered.
func (c *Client) GetTime() time.Time {
	c.mutex.Lock()
	clock := c.clock
	c.mutex.Unlock()
	if clock.localTime.IsZero() {
		return c.options.GetRegionTime()
	}
	return clock.convertTime(time.Now())
}

// IsConnected reports whether the client has a stream to the leader.
func (c *Client) IsConnected() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isConnected
}

// clockEstimate maps the local monotonic clock to the registry's.
type clockEstimate struct {
	localTime, registryTime time.Time
	// maxRoundTripTime is the limit for the next sample. It grows with each one that exceeds it.
	maxRoundTripTime time.Duration
}

func (e *clockEstimate) convertTime(local time.Time) time.Time {
	return e.registryTime.Add(local.Sub(e.localTime))
}

// addSample takes each fast sample, whose error is small, and each that contradicts the estimate.
func (e *clockEstimate) addSample(sendTime, receiveTime, registryTime time.Time) {
	roundTripTime := receiveTime.Sub(sendTime)
	e.maxRoundTripTime += e.maxRoundTripTime / 16
	if e.localTime.IsZero() || roundTripTime <= e.maxRoundTripTime ||
		registryTime.Before(e.convertTime(sendTime)) || registryTime.After(e.convertTime(receiveTime)) {
		*e = clockEstimate{sendTime.Add(roundTripTime / 2), registryTime, roundTripTime}
	}
}
