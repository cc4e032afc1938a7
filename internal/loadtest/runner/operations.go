package runner

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// runOperation runs a procedure of docs/operations.md in the background. One that fails, or does not
// finish by duration_s, makes the run partial.
func (e *execution) runOperation(fault *activeFault, operation func(context.Context) error) {
	e.tasks.Go(func() {
		ctx, cancel := context.WithDeadline(e.ctx, e.endTime)
		defer cancel()
		if err := operation(ctx); err != nil {
			e.addUnemulated("%s at %v s did not finish: %v", fault.Kind, fault.AtS, err)
		}
	})
}

func (n *node) startAndWaitUntilReady(ctx context.Context) error {
	if err := n.restart(); err != nil {
		return err
	}
	return n.process.WaitUntilReady(ctx)
}

func (n *node) drainViewers(ctx context.Context) error {
	if _, err := n.process.CallAdmin(ctx, http.MethodPost, "/v1/nodes/"+n.record.Name+"/drain", nil); err != nil {
		return err
	}
	return n.process.WaitForMetric(ctx, "liverelay_viewers", 0)
}

// restartRegion restarts each running node of the fault's region in turn.
func (e *execution) restartRegion(ctx context.Context, fault *activeFault) error {
	for _, n := range e.nodes {
		if n.record.Region != fault.region || !n.isUp() {
			continue
		}
		if err := e.restartNode(ctx, fault, n); err != nil {
			return fmt.Errorf("restart %s: %w", n.record.Name, err)
		}
		e.sleepUntil(time.Now().Add(scenario.FromSeconds(fault.IntervalS)))
	}
	return nil
}

// restartNode records the time from SIGTERM to readiness as a fault of its own.
func (e *execution) restartNode(ctx context.Context, fault *activeFault, n *node) error {
	feeds := e.fetchFeeds(feedQueryTime)
	if ctx.Err() != nil || !n.markDown() {
		return ctx.Err()
	}
	step := &activeFault{Fault: fault.Fault, region: fault.region, startTime: time.Now(), nodes: []*node{n}}
	e.markViewers(step, feeds)
	e.stopNode(step, n)
	err := n.startAndWaitUntilReady(ctx)
	step.endTime = time.Now()
	e.recordFault(step)
	return err
}

// startKeyRotation applies one phase to the keys of all regions, and checks that every running node loads them.
func (e *execution) startKeyRotation(fault *activeFault) {
	_, err := e.cluster.Keys.RotateKeys(auth.RotationPhase(fault.Phase), auth.RotationScope{})
	e.check(err)
	// The audience opens tickets with these keyrings, for the audit.
	for index, keyring := range e.service.Keyrings {
		_, err := keyring.Reload(e.cluster.Keys.GetRegionPath(getRegionName(index + 1)))
		e.check(err)
	}
	revision := float64(e.service.Keyrings[0].GetRevision())
	for _, n := range e.nodes {
		if n.isResponsive() {
			e.runOperation(fault, func(ctx context.Context) error {
				return n.process.WaitForMetric(ctx, "liverelay_key_revision", revision)
			})
		}
	}
}
