package webhook

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc/rpctest"
	"github.com/liverelay/liverelay/internal/shows/registry"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

var quietLogger = slog.New(slog.DiscardHandler)

func TestBodyHasOnlyTheEventsOwnFields(t *testing.T) {
	for expected, event := range map[string]state.Event{
		// An imported event has the body that the earlier release has sent.
		`{"data":{"reason":"host_absent","sequence":5,"show":"a"},"timestamp":"1970-01-01T00:00:01.5Z","type":"show.ended"}`: {
			Type: "show.ended", Show: "a", Time: 1500, Sequence: 5, Reason: "host_absent",
		},
		`{"data":{"id":12345678901234567890,"show":"a"},"timestamp":"1970-01-01T00:00:00Z","type":"recording.ready"}`: {
			Type: "recording.ready", Show: "a", Data: []byte(`{"id":12345678901234567890,"show":"b"}`),
		},
	} {
		if body := string(encodeMessage(event)); body != expected {
			t.Errorf("body = %s, expected %s", body, expected)
		}
	}
}

func TestSenderLeavesADeadConnection(t *testing.T) {
	server := testtool.StartFailingServer(t, func(http.ResponseWriter, *http.Request) {})
	sender := NewSender(Endpoint{URL: server.URL}, quietLogger)
	if err := sender.DeliverEvent(t.Context(), state.Event{}); err != nil {
		t.Fatal(err)
	}
	server.SilenceConnections()
	_ = sender.DeliverEvent(t.Context(), state.Event{}) // It fails unless the connection has been closed already.
	if err := sender.DeliverEvent(t.Context(), state.Event{}); err != nil {
		t.Fatalf("retry = %v, expected a delivery on a new connection", err)
	}
}

// stallingConn sends nothing while its backend handles a request.
type stallingConn struct {
	net.Conn
	isStalled *atomic.Bool
}

func (c stallingConn) Write(data []byte) (int, error) {
	for c.isStalled.Load() {
		time.Sleep(time.Millisecond)
	}
	return c.Conn.Write(data)
}

// pipeListener accepts the connections of its dial function, without sockets.
type pipeListener struct {
	net.Listener
	conns     chan net.Conn
	isStalled atomic.Bool
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l.conns; isOpen {
		return stallingConn{conn, &l.isStalled}, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	close(l.conns)
	return nil
}

// startBackend serves handler in virtual time, and returns a Sender for it.
func startBackend(t *testing.T, isHTTP2 bool, concurrency int, handler func(*pipeListener, http.ResponseWriter, *http.Request)) *Sender {
	listener, protocols := &pipeListener{conns: make(chan net.Conn)}, new(http.Protocols)
	protocols.SetHTTP1(!isHTTP2)
	protocols.SetUnencryptedHTTP2(isHTTP2)
	server := &http.Server{Protocols: protocols, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		handler(listener, writer, request)
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	sender := NewSender(Endpoint{URL: "http://shop:p%40ss@backend.test/", Concurrency: concurrency}, quietLogger)
	transport := sender.transport.Load()
	transport.Protocols, transport.Proxy = protocols, nil
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		listener.conns <- remote
		return local, nil
	}
	return sender
}

func TestBackendThatAnswersNoPingHasTheWholeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := startBackend(t, true, 1, func(listener *pipeListener, _ http.ResponseWriter, request *http.Request) {
			if user, password, _ := request.BasicAuth(); user != "shop" || password != "p@ss" {
				t.Errorf("credentials are %q and %q, expected shop and p@ss", user, password)
			}
			listener.isStalled.Store(true)
			time.Sleep(requestTimeout - 100*time.Millisecond)
			listener.isStalled.Store(false)
		})
		for _, idleTime := range []time.Duration{0, 1990 * time.Millisecond} {
			time.Sleep(idleTime)
			if err := sender.DeliverEvent(t.Context(), state.Event{}); err != nil {
				t.Errorf("after %v without a request: %v", idleTime, err)
			}
		}
	})
}

// startRegistry returns a function that starts a gateway's client 40 ms from the voters.
func startRegistry(ctx context.Context) (startClient func(ctx context.Context, name string) *registry.Client) {
	network := &rpctest.Network{GetDelay: func(string, string) time.Duration { return 40 * time.Millisecond }}
	voters := registrytest.Start(ctx, network, []string{"voter:1", "voter:2", "voter:3"})
	return func(ctx context.Context, name string) *registry.Client {
		return voters.StartClient(ctx, network.AddNode(ctx, name).Client, state.Node{Name: name})
	}
}

// postEvents adds count events at 1,000 a second.
func postEvents(ctx context.Context, t testing.TB, client *registry.Client, firstIndex, count int) {
	var posts sync.WaitGroup
	defer posts.Wait()
	startTime := time.Now()
	for index := range count {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Millisecond)))
		posts.Go(func() {
			if err := client.PostEvent(ctx, state.Event{ID: fmt.Sprint(firstIndex + index), Show: "shoes"}); err != nil {
				t.Error(err)
			}
		})
	}
}

// deliveryCounter counts requests, and their different IDs.
type deliveryCounter struct {
	ids                   sync.Map
	requestCount, idCount atomic.Int64
}

func (c *deliveryCounter) addRequest(request *http.Request) {
	c.requestCount.Add(1)
	if _, isKnown := c.ids.LoadOrStore(request.Header.Get("Webhook-Id"), true); !isKnown {
		c.idCount.Add(1)
	}
}

func TestFailingBackendGetsFewConnectionsAndLaterAllEvents(t *testing.T) {
	const eventCount, concurrency = 224, 16
	for _, test := range []struct {
		failure                 string
		outage, deliveryTimeout time.Duration
		replacesGateway         bool
	}{
		{"hang", time.Minute, time.Minute, false},
		{"hang", 10 * time.Minute, 2 * time.Minute, true},
		{"redirect", 10 * time.Minute, 2 * time.Minute, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer time.Sleep(time.Minute)
			defer cancel()
			var isRepaired atomic.Bool
			var openCount atomic.Int64
			var delivered deliveryCounter
			sender := startBackend(t, false, concurrency, func(_ *pipeListener, writer http.ResponseWriter, request *http.Request) {
				time.Sleep(time.Millisecond) // A request that has timed out at this instant ends first.
				defer openCount.Add(-1)
				switch count := openCount.Add(1); {
				case count > concurrency:
					t.Errorf("%d requests are open, expected at most %d", count, concurrency)
				case isRepaired.Load():
					delivered.addRequest(request)
				case test.failure == "hang":
					<-request.Context().Done()
				default:
					http.Redirect(writer, request, "/", http.StatusFound)
				}
			})
			startClient := startRegistry(ctx)
			firstContext, killFirst := context.WithCancel(ctx)
			defer killFirst()
			first := startClient(firstContext, "gateway-1")
			go first.DeliverEvents(firstContext, concurrency, sender.DeliverEvent)
			time.Sleep(10 * time.Second)
			postEvents(ctx, t, first, 0, eventCount)
			time.Sleep(test.outage)
			if test.replacesGateway {
				killFirst()
				time.Sleep(time.Second)
				go startClient(ctx, "gateway-2").DeliverEvents(ctx, concurrency, sender.DeliverEvent)
			}
			isRepaired.Store(true)
			time.Sleep(test.deliveryTimeout)
			if delivered.idCount.Load() != eventCount || delivered.requestCount.Load() != eventCount {
				t.Errorf("%+v: %d requests delivered %d events, expected %d", test, delivered.requestCount.Load(), delivered.idCount.Load(), eventCount)
			}
		})
	}
}

// BenchmarkDelivery posts 1,000 events a second for 20 s. One gateway sends them to a backend that takes 100 ms.
func BenchmarkDelivery(b *testing.B) {
	const eventCount, concurrency = 20_000, 128
	var delivered deliveryCounter
	backend := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		time.Sleep(100 * time.Millisecond)
		delivered.addRequest(request)
	}))
	defer backend.Close()
	client := startRegistry(b.Context())(b.Context(), "gateway-1")
	sender := NewSender(Endpoint{URL: backend.URL, Secrets: Secrets{make([]byte, 32)}, Concurrency: concurrency}, quietLogger)
	go client.DeliverEvents(b.Context(), concurrency, sender.DeliverEvent)
	time.Sleep(5 * time.Second)
	for postedCount := 0; b.Loop(); postedCount += eventCount {
		postEvents(b.Context(), b, client, postedCount, eventCount)
		endTime := time.Now()
		for delivered.idCount.Load() < int64(postedCount+eventCount) && !b.Failed() {
			time.Sleep(time.Millisecond)
		}
		b.ReportMetric(time.Since(endTime).Seconds(), "final-lag-s")
	}
	b.ReportMetric(100*float64(delivered.requestCount.Load()-delivered.idCount.Load())/float64(delivered.idCount.Load()), "duplicates-%")
}
