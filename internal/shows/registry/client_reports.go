package registry

import (
	"cmp"
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// reportTable holds the latest report of each connection, until the registry has confirmed StatusClosed.
type reportTable struct {
	latest, unanswered map[succession.ConnectionID]*trackedReport
	// number is that of the latest state.Reports.
	number uint64
	// mustOpenSession makes the next message carry all reports. The heartbeat after a refusal sets it.
	mustOpenSession, wasRefused bool
	handleDecision              func(succession.Decision)
}

type trackedReport struct {
	succession.Report
	// dueTime is since when an answer has been due, while the report is unanswered.
	dueTime time.Time
	isSent  bool
}

// SetDecisionHandler registers handle, which gets the answer to each report and a decision after each change, in order.
// Its return confirms that the origin has the decision's cues. It may call the Client, but must not wait for the registry.
func (c *Client) SetDecisionHandler(handle func(succession.Decision)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reports.handleDecision = handle
}

// Report states the whole status of a connection. It never blocks, and never calls the decision handler. The last report
// of every connection must have StatusClosed.
func (c *Client) Report(report succession.Report) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.reports.latest[report.Connection]; previous == nil || previous.Report != report {
		c.reports.trackReport(report, time.Now())
		c.wake.raise()
	}
}

func (t *reportTable) trackReport(report succession.Report, dueTime time.Time) {
	if previous := t.unanswered[report.Connection]; previous != nil {
		dueTime = previous.dueTime
	}
	tracked := &trackedReport{Report: report, dueTime: dueTime}
	t.latest[report.Connection], t.unanswered[report.Connection] = tracked, tracked
}

// queueReports requires mutex.
func (c *Client) queueReports() {
	table, batch := &c.reports, state.Reports{Session: c.session}
	if table.mustOpenSession {
		table.mustOpenSession, batch.Node = false, &c.options.Node
		for _, tracked := range table.latest {
			table.trackReport(tracked.Report, cmp.Or(c.silenceTime, time.Now()))
		}
	}
	var sentReports []*trackedReport
	for _, tracked := range table.unanswered {
		if !tracked.isSent {
			tracked.isSent, sentReports, batch.Reports = true, append(sentReports, tracked), append(batch.Reports, tracked.Report)
		}
	}
	if batch.Node == nil && len(sentReports) == 0 {
		return
	}
	table.number++
	batch.Number = table.number
	c.queueRequest(&call{request: request{Command: state.Encode(state.Command{Reports: &batch})}, finish: func(answer reply) {
		table.wasRefused = table.wasRefused || answer.Refusal != nil
		for _, tracked := range sentReports {
			if answer.Refusal == nil && table.latest[tracked.Connection] == tracked {
				if delete(table.unanswered, tracked.Connection); tracked.Status == succession.StatusClosed {
					delete(table.latest, tracked.Connection)
				}
			}
		}
	}})
}

// MeasureSilence returns for how long the group has owed this client an answer to a report or a heartbeat, or 0.
func (c *Client) MeasureSilence(now time.Time) (silence time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.silenceTime.IsZero() {
		silence = now.Sub(c.silenceTime)
	}
	for _, tracked := range c.reports.unanswered {
		silence = max(silence, now.Sub(tracked.dueTime))
	}
	return max(silence, 0)
}

// CloseSession sends the last reports of a node that stops, and removes it from ListNodes.
func (c *Client) CloseSession(ctx context.Context) error {
	if c.session == 0 || !c.IsConnected() {
		return nil
	}
	c.mutex.Lock()
	c.queueReports()
	c.mutex.Unlock()
	_, err := c.proposeCommand(ctx, state.Command{CloseSession: c.session})
	return err
}
