package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"github.com/quic-go/quic-go"
	"github.com/quic-go/webtransport-go"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/playout"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

type datagramList [][]byte

func (l *datagramList) AppendDatagram(path udpio.Path, size int) []byte {
	datagram := make([]byte, size)
	if !path.TCP {
		*l = append(*l, datagram)
	}
	return datagram
}

// runViewer plays the show from the relay of p, directly or through WebTransport.
func (b *bench) runViewer(ctx context.Context, p *proxy, usesQUIC bool, trust *viewer.Trust, frameCount *atomic.Int64) {
	var send func([]byte) error
	var receive func(context.Context) ([]byte, error)
	if usesQUIC {
		dialer := webtransport.Transport{
			TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, // The proxy is a child of this process.
			QUICConfig:      &quic.Config{EnableDatagrams: true, EnableStreamResetPartialDelivery: true, RequireStreamCreditRelease: true, InitialPacketSize: 1300},
		}
		_, session, err := dialer.Dial(ctx, "https://"+p.quic.String()+"/", nil)
		checkError(0, err)
		defer func() { _ = session.CloseWithError(0, "") }()
		send, receive = session.SendDatagram, session.ReceiveDatagram
	} else {
		socket := checkError(net.Dial("udp", p.relay.Config.Relay.Listen.String()))
		defer socket.Close()
		send = func(datagram []byte) error { _, err := socket.Write(datagram); return err }
		receive = func(context.Context) ([]byte, error) {
			buffer := make([]byte, 1300)
			size, err := socket.Read(buffer)
			return buffer[:size], err
		}
	}
	input := make(chan []byte, 1024)
	go func() {
		for datagram, err := receive(ctx); err == nil; datagram, err = receive(ctx) {
			input <- datagram
		}
	}()
	path := udpio.Path{Remote: p.relay.Config.Relay.Listen.AddrPort}
	engine := viewer.New(time.Now(), viewer.Config{
		Regions: [][]netip.AddrPort{{path.Remote}}, SkipPlacement: true, Trust: trust, Show: browser.Show,
		Token:  checkError(b.Cluster.Signer.SignToken(auth.Claims{Show: browser.Show, Role: auth.RoleViewer})),
		Policy: playout.DefaultPolicy(), OnVideo: func(time.Time, playout.VideoFrame) { frameCount.Add(1) },
		ReplaceAlternates: func([]control.Relay) []control.Relay { return nil },
	})
	for timer := time.NewTimer(0); engine.Err() == nil; {
		var output datagramList
		select {
		case <-ctx.Done():
			engine.Leave(time.Now(), &output)
		case <-timer.C:
		case datagram := <-input:
			for engine.HandleDatagram(time.Now(), path, datagram); len(input) > 0; {
				engine.HandleDatagram(time.Now(), path, <-input)
			}
		}
		timer.Reset(time.Until(engine.Poll(time.Now(), &output)))
		for _, datagram := range output {
			_ = send(datagram)
		}
	}
}

func (b *bench) measureServerLoad(ctx context.Context) {
	bootstrap := checkError(control.ParseBootstrap([]byte(b.callGateway("GET", "/v1/bootstrap", ""))))
	trust := checkError(viewer.NewTrust(bootstrap.RootKeys))
	var p *proxy
	for _, p = range b.proxies {
	}
	getCPUTime := func(pid int) float64 { return checkError(checkError(procfs.NewProc(pid)).Stat()).CPUTime() }
	for _, usesQUIC := range []bool{false, true, false, true} {
		b.restartProxies(false)
		runCtx, cancel := context.WithCancel(ctx)
		var frameCount atomic.Int64
		for range *loadCount {
			go b.runViewer(runCtx, p, usesQUIC, trust, &frameCount)
			time.Sleep(20 * time.Millisecond)
		}
		time.Sleep(3 * time.Second)
		frameCount.Store(0)
		relayTime, proxyTime := getCPUTime(p.relay.GetPID()), getCPUTime(p.command.Process.Pid)
		time.Sleep(10 * time.Second)
		fmt.Fprintf(os.Stdout, "quic=%t viewers=%d fps=%.1f relay_cores=%.3f proxy_cores=%.3f\n", usesQUIC, *loadCount,
			float64(frameCount.Load())/10/float64(*loadCount), (getCPUTime(p.relay.GetPID())-relayTime)/10, (getCPUTime(p.command.Process.Pid)-proxyTime)/10)
		cancel()
		time.Sleep(time.Second)
	}
}
