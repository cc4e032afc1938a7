package runner

import (
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/backend"
	"github.com/liverelay/liverelay/internal/loadtest/host"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/node/config"
)

const (
	eventPollInterval = 250 * time.Millisecond
	// healthCheckDelay after its restart, a gateway gets calls again.
	healthCheckDelay = 2 * time.Second
	// maxCallTime is the longest that a call takes: its last attempt can start just before record.RepeatTime ends.
	maxCallTime = record.RepeatTime + 5*time.Second
)

// showCalls are the backend's calls for one show.
type showCalls struct{ cues, ends []record.Call }

// publishers is a show's publisher with its standby.
type publishers []*host.Host

func (p publishers) ExpectEnd() {
	for _, publisher := range p {
		publisher.ExpectEnd()
	}
}

func (p publishers) Restart() (err error) {
	for _, publisher := range p {
		err = errors.Join(err, publisher.Restart())
	}
	return err
}

// listenForWebhooks points this machine's gateways at a listener on loopback. startBackend serves it.
func (e *execution) listenForWebhooks() (err error) {
	if !e.Scenario.HasBackend() {
		return nil
	}
	if e.webhookListener, err = net.Listen("tcp4", "127.0.0.1:0"); err != nil {
		return err
	}
	e.tasks.Go(func() {
		<-e.ctx.Done()
		e.webhookListener.Close()
	})
	secret := sha256.Sum256([]byte("webhook secret " + e.cluster.AdminToken))
	path, err := filepath.Abs(filepath.Join(e.Directory, ClusterDirectoryName, "webhook.secret"))
	for _, n := range e.cluster.ListNodes(config.RoleGateway, "") {
		n.Config.Gateway.WebhookURL, n.Config.Gateway.WebhookSecretFile = "http://"+e.webhookListener.Addr().String(), path
	}
	return errors.Join(err, os.WriteFile(path, []byte("whsec_"+base64.StdEncoding.EncodeToString(secret[:])), 0o600))
}

// startBackend makes the calls for the shows of this machine. The first machine also makes those that belong to no show.
func (e *execution) startBackend() {
	e.showCalls = make([]showCalls, len(e.shows))
	if e.webhookListener == nil {
		return
	}
	settings := e.Scenario.Backend
	e.receiver = backend.NewReceiver(settings.WebhookMs, e.clock, e.showRanks, e.newRandom(streamBackend, 0))
	// Serve fails when the run closes the listener.
	e.tasks.Go(func() { _ = http.Serve(e.webhookListener, e.receiver) }) //nolint:gosec // Only gateways reach it.
	gateways := slices.DeleteFunc(slices.Clone(e.nodes), func(n *node) bool { return n.process.Role != config.RoleGateway })
	shop := backend.New(backend.Options{
		Backend: settings, Clock: e.clock, StartTime: e.startTime.Add(-e.WarmUp), EndTime: e.endTime,
		AdminToken: e.cluster.AdminToken, ListLiveGateways: func() []string { return listAdminURLs(gateways) },
		OnFailure: func(err error) { e.printProgress("%6.1f s  backend: %v", e.getOffset(time.Now()).Seconds(), err) },
	})
	for index, plan := range e.shows {
		if plan.machine == e.result.HostIndex {
			e.startShowCalls(shop, index)
		}
	}
	if e.result.HostIndex == 0 {
		e.backendCalls.Go(func() { e.result.Backend.Bans = shop.BanSubjects(e.ctx, e.newRandom(streamBackend, 1)) })
		e.backendCalls.Go(func() { e.result.Backend.Readings = shop.ReadAudiences(e.ctx, e.newRandom(streamBackend, 2)) })
	}
}

func (e *execution) startShowCalls(shop *backend.Backend, index int) {
	name, endTimes, calls := e.shows[index].name, e.showEnds[index], &e.showCalls[index]
	e.backendCalls.Go(func() { calls.cues = shop.PostCues(e.ctx, name, endTimes, e.newRandom(streamCue, index)) })
	all := publishers{e.hosts[index]}
	if standby := e.standbys[index]; standby != nil {
		all = append(all, standby)
	}
	e.backendCalls.Go(func() {
		var err error
		calls.ends, err = shop.RestartShow(e.ctx, name, endTimes, all)
		e.check(err)
	})
}

// listAdminURLs returns those of the nodes that a load balancer would use.
func listAdminURLs(nodes []*node) (urls []string) {
	for _, n := range nodes {
		if n.hasBeenUpFor(healthCheckDelay) {
			urls = append(urls, n.process.GetAdminURL())
		}
	}
	return urls
}

// waitForBackend keeps the cluster running until every call has finished, and every event has arrived or is lost.
// Across machines, no receiver has all events, so it waits for the longest time that this can take.
func (e *execution) waitForBackend() {
	e.backendCalls.Wait()
	if e.receiver == nil {
		return
	}
	deadline := e.endTime.Add(maxCallTime + record.EventTimeout)
	for (e.HostPlan != nil || e.awaitsEvent()) && time.Now().Before(deadline) {
		if !e.sleepUntil(time.Now().Add(eventPollInterval)) {
			return
		}
	}
	e.result.Backend.Deliveries = e.receiver.ListDeliveries()
}

// awaitsEvent reports whether an event is missing that may still arrive in time.
func (e *execution) awaitsEvent() bool {
	e.mutex.Lock()
	run := record.Run{Scenario: e.Scenario, Faults: e.result.Faults, Backend: record.Backend{Deliveries: e.receiver.ListDeliveries()}}
	e.mutex.Unlock()
	for index, publisher := range e.hosts {
		run.Shows = append(run.Shows, record.Show{Sessions: publisher.ListSessions(), Ends: e.showCalls[index].ends})
	}
	now, lastFaultTime := e.getOffset(time.Now()), run.GetLastFaultTime(scenario.FromSeconds(e.Scenario.DurationS))
	return slices.ContainsFunc(run.ListExpectedEvents(), func(event record.ExpectedEvent) bool {
		return event.DeliveryTime == record.Never && now <= event.GetDeadline(lastFaultTime)
	})
}
