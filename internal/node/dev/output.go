package dev

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/liverelay/liverelay/internal/gateway"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/support/fileio"
)

// ClusterFile is the content of cluster.json.
type ClusterFile struct {
	GatewayURL string      `json:"gateway_url"`
	AdminURL   string      `json:"admin_url"`
	PlayerURL  string      `json:"player_url"`
	StatusURL  string      `json:"status_url"`
	IngestURL  string      `json:"ingest_url,omitempty"`
	RTMPURL    string      `json:"rtmp_url,omitempty"`
	EgressURL  string      `json:"egress_url,omitempty"`
	Nodes      []NodeEntry `json:"nodes"`
}

// NodeEntry describes one child process.
type NodeEntry struct {
	Name      string      `json:"name"`
	Role      config.Role `json:"role"`
	PID       int         `json:"pid"`
	AdminURL  string      `json:"admin_url"`
	Running   bool        `json:"running"`
	MediaPort uint16      `json:"media_port,omitempty"`
}

func (e *environment) describeCluster() ClusterFile {
	file := ClusterFile{
		GatewayURL: e.cluster.GetGatewayURL(), PlayerURL: e.demo.playerURL, StatusURL: e.statusURL, RTMPURL: e.rtmpURL, IngestURL: e.ingestURL,
		EgressURL: e.getEgressURL(), AdminURL: e.getGateway().GetAdminURL(),
	}
	for _, node := range e.cluster.Nodes {
		file.Nodes = append(file.Nodes, NodeEntry{node.Name, node.Role, node.GetPID(), node.GetAdminURL(), node.IsRunning(), node.Config.Relay.Listen.Port()})
	}
	return file
}

func (e *environment) writeClusterFile() error {
	e.fileMutex.Lock()
	defer e.fileMutex.Unlock()
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false) // Keeps the & of player_url, so that it can be copied from the file.
	if err := encoder.Encode(e.describeCluster()); err != nil {
		return err
	}
	return fileio.WriteAtomically(e.getClusterFilePath(), text.Bytes(), 0o600)
}

const instructionsFormat = `
Gateway: %s
Keys, logs and cluster.json: %s

Play the demo show:
  %s

Publish the show "live" with ffmpeg 8 or later:
  ffmpeg -re -f lavfi -i testsrc2=s=1280x720:r=30 -f lavfi -i sine=r=48000 -c:v libx264 -profile:v baseline -pix_fmt yuv420p -preset ultrafast -tune zerolatency -bf 0 -g 60 -b:v 2M -c:a libopus -ar 48000 -ac 2 -f whip -authorization %s %s

Or from OBS:
  %s

Or from a camera:
  %s

Play the show "live":
  %s

Join the demo show, or "live", as a guest with a camera:
  %s
  %s

HLS and a thumbnail of the demo show:
  %s

Status page, where you can kill and restart nodes while the video plays:
  %s

Ctrl-C stops the cluster.
`

func (e *environment) printInstructions() error {
	var text bytes.Buffer
	for _, node := range e.cluster.Nodes {
		fmt.Fprintf(&text, "%-10s PID %-8d %s/metrics\n", node.Name, node.GetPID(), node.GetAdminURL())
	}
	gatewayURL := e.cluster.GetGatewayURL()
	fmt.Fprintf(&text, instructionsFormat, gatewayURL, e.StateDirectory, e.demo.playerURL, e.live.publisherToken, e.getWHIPURL(e.live),
		e.describeIngest(), gateway.BuildPublishURL(gatewayURL, e.live.name, e.live.publisherToken)+
			"&viewer_token="+e.live.viewerToken,
		e.live.playerURL, e.demo.guestURL, e.live.guestURL, e.describeEgress(), e.statusURL)
	_, err := text.WriteTo(e.Output)
	return err
}
