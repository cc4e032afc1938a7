package dev

import (
	"fmt"
	"os/exec"

	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

// planRegion includes an egress server if ffmpeg is on PATH.
func planRegion() localcluster.Region {
	region := localcluster.Region{Name: localcluster.DefaultRegion, RelayCount: 3, GatewayCount: 1}
	if _, err := exec.LookPath("ffmpeg"); err == nil {
		region.EgressCount = 1
	}
	return region
}

// getEgressURL is empty without ffmpeg.
func (e *environment) getEgressURL() string {
	if servers := e.cluster.ListNodes(config.RoleEgress, ""); len(servers) > 0 {
		return servers[0].GetEgressURL()
	}
	return ""
}

func (e *environment) describeEgress() string {
	if e.getEgressURL() == "" {
		return "Install ffmpeg, and start this command again."
	}
	return fmt.Sprintf("%s/v1/shows/%s/hls/index.m3u8?token=%s\n  %[1]s/v1/shows/%[2]s/thumbnail.jpg?token=%[3]s",
		e.getEgressURL(), e.demo.name, e.demo.viewerToken)
}
