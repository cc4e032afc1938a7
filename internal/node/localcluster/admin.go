package localcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

var adminClient = &http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// CallAdmin sends an authenticated request to the admin listener and returns the response body.
// A non-nil request is sent as JSON. A status other than 2xx is an error.
func (n *Node) CallAdmin(ctx context.Context, method, path string, request any) ([]byte, error) {
	var requestBody bytes.Buffer
	if request != nil {
		if err := json.NewEncoder(&requestBody).Encode(request); err != nil {
			return nil, err
		}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, n.GetAdminURL()+path, &requestBody)
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+n.cluster.AdminToken)
	response, err := adminClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s %s on %s: status %d: %s", method, path, n.Name, response.StatusCode, bytes.TrimSpace(body))
	}
	return body, err
}

// GetMetric returns the sum of a metric's series. name may select one series with its labels, as
// /metrics prints them. A metric without a series is an error.
func (n *Node) GetMetric(ctx context.Context, name string) (float64, error) {
	body, err := n.CallAdmin(ctx, http.MethodGet, "/metrics", nil)
	if err != nil {
		return 0, err
	}
	sum, seriesCount := 0.0, 0
	for line := range strings.SplitSeq(string(body), "\n") {
		if strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			if err != nil {
				return 0, err
			}
			sum, seriesCount = sum+value, seriesCount+1
		}
	}
	if seriesCount == 0 {
		return 0, fmt.Errorf("node %s exports no metric %s", n.Name, name)
	}
	return sum, nil
}

// StepClock moves the node's view of wall time by step. It requires Config.Testing.
func (n *Node) StepClock(ctx context.Context, step time.Duration) error {
	_, err := n.CallAdmin(ctx, http.MethodPost, "/v1/testing/clock-step", map[string]any{"step_ns": step})
	return err
}

// SetFsyncDelay changes the delay of a store replica's syncs. It requires Config.Testing.
func (n *Node) SetFsyncDelay(ctx context.Context, minDelay, maxDelay time.Duration) error {
	_, err := n.CallAdmin(ctx, http.MethodPost, "/v1/testing/fsync-delay", map[string]any{"min_ns": minDelay, "max_ns": maxDelay})
	return err
}
