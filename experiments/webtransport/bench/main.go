// Command bench measures the present player and the WebAssembly prototype on the browser testbed. It writes one JSON
// object per trial. Its working directory holds engine.wasm, proxy and show.h264, as in ../README.md.
package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"flag"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/browser"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/media/source"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
)

var (
	repository = flag.String("repository", ".", "root of the repository")
	liverelay  = flag.String("liverelay", "liverelay", "the liverelay binary")
	variants   = flag.String("variants", "wt", "any of webrtc, webrtc-buffer, wt, dc, dc-restart; with -cold for no preconnection and no standby, -hot for the page's second join, or -reno")
	steps      = flag.String("steps", "change,crash", "after the join, any of steady, change, crash, tunnel, tunnel-change")
	links      = flag.String("links", "0,1,2,3", "index of each trial's link in showtime.toml")
	seed       = flag.Uint64("seed", 1, "seed of the links")
	steadyTime = flag.Duration("steady", 30*time.Second, "duration of the step steady")
	tunnelTime = flag.Duration("tunnel", 8*time.Second, "duration of an outage")
	redialTime = flag.Duration("redial", time.Second, "age at which an unfinished transport handshake is replaced")
	loadCount  = flag.Int("load", 0, "measure the server's CPU time with this many viewers instead")
)

func checkError[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type proxy struct {
	QUICPort  uint16 `json:"quicPort"`
	ICEPort   uint16 `json:"icePort"`
	OfferPort uint16 `json:"offerPort"`
	relay     *localcluster.Node
	quic, ice netip.AddrPort
	command   *exec.Cmd
}

type bench struct {
	*browser.Testbed
	proxies                  map[uint16]*proxy
	certificateFile, pageURL string
	certificateHash          []byte
}

// nextPort is outside the ephemeral range, because a proxy restarts on its ports.
var nextPort = uint16(61100 + os.Getpid()%400*10)

func allocateAddress() netip.AddrPort {
	nextPort++
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), nextPort)
}

func (p *proxy) stop() {
	if p.command != nil {
		_ = p.command.Process.Kill()
		_ = p.command.Wait()
	}
}

func (b *bench) restartProxies(usesReno bool) {
	for _, p := range b.proxies {
		p.stop()
		p.command = exec.Command("./proxy", "-relay", p.relay.Config.Relay.Listen.String(), "-quic", p.quic.String(),
			"-ice", p.ice.String(), "-certificate", b.certificateFile)
		if p.command.Stderr = os.Stderr; !usesReno {
			p.command.Env = append(os.Environ(), "QUIC_UNLIMITED=1")
		}
		checkError(0, p.command.Start())
	}
	time.Sleep(100 * time.Millisecond)
}

func (b *bench) writeCertificate() {
	key := checkError(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "relay"}, DNSNames: []string{"relay"}, KeyUsage: x509.KeyUsageDigitalSignature,
		SerialNumber: big.NewInt(1), NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour)}
	der := checkError(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	hash := sha256.Sum256(der)
	b.certificateHash = hash[:]
	checkError(0, os.WriteFile(b.certificateFile, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: checkError(x509.MarshalPKCS8PrivateKey(key))})...), 0o600))
}

func (b *bench) callGateway(method, path, token string) string {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(checkError(os.ReadFile(b.Cluster.GetNode("gateway-1").Config.Gateway.TLSCertificateFile)))
	request := checkError(http.NewRequest(method, b.Cluster.GetGatewayURL()+path, nil))
	request.Header.Set("Authorization", "Bearer "+token)
	response := checkError((&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}).RoundTrip(request))
	defer response.Body.Close()
	return string(checkError(io.ReadAll(response.Body)))
}

// getBrowserCPUTime returns the CPU seconds of the Chromium processes that descend from this one.
func getBrowserCPUTime() (seconds float64) {
	stats := map[int]procfs.ProcStat{}
	for _, process := range checkError(procfs.AllProcs()) {
		if stat, err := process.Stat(); err == nil {
			stats[stat.PID] = stat
		}
	}
	for _, stat := range stats {
		for parent := stat.PPID; parent > 1 && strings.HasPrefix(stat.Comm, "chrom"); parent = stats[parent].PPID {
			if parent == os.Getpid() {
				seconds += stat.CPUTime()
			}
		}
	}
	return seconds
}

func (b *bench) evaluate(script string) any {
	value, err := browser.Evaluate[any](b.Page, script)
	if err != nil {
		fmt.Fprintf(os.Stderr, "%.60s: %.200v\n", script, err)
	}
	return value
}

const (
	markScript = `probe.markIndex = probe.frameTimes.length - 1, probe.events?.push("|"), probe.startTime = performance.now()`
	gapsScript = `[...probe.frameTimes.slice(probe.markIndex), performance.now()].map((t, i, all) => i && t - all[i - 1])`
	// waitScript ends after 90 more frames.
	waitScript   = `(count => probe.waitUntil(() => probe.frameTimes.length > count).then(() => 0))(probe.frameTimes.length + 90)`
	bufferScript = `window.RTCPeerConnection = class extends RTCPeerConnection {
		constructor(c) { super(c); this.addEventListener("track", (e) => e.receiver.jitterBufferTarget = 800); } }, 0`
	statisticsScript = `probe.player.peerConnection ? probe.player.peerConnection.getStats().then((report) => {
		const s = [...report.values()].find((s) => s.type === "inbound-rtp" && s.kind === "video");
		return { bufferMs: 1000 * s.jitterBufferDelay / s.jitterBufferEmittedCount }; }) : probe.player.getStatistics()`
)

func (b *bench) runTrial(variant string, parameters link.Parameters, seed uint64, result map[string]any) {
	isWebRTC := strings.HasPrefix(variant, "webrtc")
	b.restartProxies(strings.Contains(variant, "reno"))
	b.Bridge.SwitchNetwork(link.Parameters{}, 0)
	if isWebRTC {
		checkError(0, b.Page.Navigate(b.pageURL))
		checkError(0, b.Page.Run(string(checkError(os.ReadFile(*repository+"/internal/loadtest/browser/probe.js")))))
		if variant == "webrtc-buffer" {
			b.evaluate(bufferScript)
		}
		checkError(0, b.CreatePlayer(true))
		checkError(0, b.Page.Run("probe.player.prepare()"))
		b.Bridge.SwitchNetwork(parameters, seed)
	} else {
		checkError(0, b.Page.Navigate(prototypeURL))
		token := checkError(b.Cluster.Signer.SignToken(auth.Claims{Show: browser.Show, Role: auth.RoleViewer}))
		result["load"] = b.evaluate(fmt.Sprintf("probe.load(%s)", checkError(json.Marshal(map[string]any{
			"show": browser.Show, "token": token, "bootstrap": b.callGateway("GET", "/v1/bootstrap", ""),
			"pass": b.callGateway("POST", "/v1/shows/demo/passes", token), "relays": b.proxies, "redialMs": redialTime.Milliseconds(),
			"restartsICE": variant == "dc-restart", "certificateHash": b.certificateHash, "transport": variant[:2], "hasStandby": !strings.Contains(variant, "cold"),
		}))))
		if strings.Contains(variant, "hot") {
			b.evaluate("probe.measureFirstFrame().then(() => sleep(500)).then(probe.player.stop).then(() => sleep(400)).then(() => probe.frameTimes = probe.events.splice(0) && [])")
		}
		b.Bridge.SwitchNetwork(parameters, seed)
		if !strings.Contains(variant, "cold") {
			checkError(0, b.Page.Run("probe.player.preconnect()"))
		}
	}
	time.Sleep(time.Duration(100+seed%500) * time.Millisecond)
	if result["join"] = b.evaluate("probe.measureFirstFrame()"); result["join"] != nil && *steps != "" {
		b.evaluate(waitScript)
		for step := range strings.SplitSeq(*steps, ",") {
			b.runStep(step, isWebRTC, parameters, seed, result)
		}
	}
	result["statistics"], result["events"] = b.evaluate(statisticsScript), b.evaluate(`(probe.events ?? probe.states).join(", ")`)
	_ = b.Page.Run("probe.player.stop(), probe.sleep(200)")
}

func (b *bench) runStep(step string, isWebRTC bool, parameters link.Parameters, seed uint64, result map[string]any) {
	b.evaluate(markScript)
	switch strings.TrimRight(step, "0123456789") { // A number distinguishes repetitions.
	case "steady":
		startCPUTime := getBrowserCPUTime()
		result["statistics_before"] = b.evaluate(statisticsScript)
		time.Sleep(*steadyTime)
		result["cpu_percent"] = 100 * (getBrowserCPUTime() - startCPUTime) / steadyTime.Seconds()
		result["frame_count"] = b.evaluate("probe.frameTimes.length - probe.markIndex")
		result["freezes"] = b.evaluate(gapsScript + ".filter((gap) => gap > 200).map(Math.round)")
		return
	case "change":
		checkError(0, b.ChangeNetwork(parameters, ^seed))
	case "crash":
		if isWebRTC {
			if relay, err := b.FindPlayerRelay(); err == nil {
				relay.Kill()
			}
		} else {
			p := b.proxies[uint16(b.evaluate("probe.activePort").(float64))]
			p.stop()
			p.relay.Kill()
		}
	case "tunnel", "tunnel-change":
		b.Bridge.SetOutage(true)
		time.Sleep(*tunnelTime)
		if step == "tunnel-change" {
			b.Bridge.SwitchNetwork(parameters, seed+100)
		}
		b.Bridge.SetOutage(false)
		b.evaluate(`probe.frameTimes.push(performance.now()), ` + markScript) // The freeze counts from the outage's end.
		if step == "tunnel-change" {
			_ = b.Page.Run("probe.player.notifyNetworkChange()")
		}
	}
	b.evaluate(waitScript)
	result[step] = b.evaluate("Math.max(..." + gapsScript + ")")
}

var prototypeURL string

func main() {
	flag.Parse()
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer cancel()
	directory := checkError(os.MkdirTemp("", "bench-"))
	defer os.RemoveAll(directory)
	b := &bench{proxies: map[uint16]*proxy{}, certificateFile: filepath.Join(directory, "proxy.pem")}
	b.Testbed = checkError(browser.StartTestbed(ctx, *liverelay, "chromium", filepath.Join(directory, "cluster")))
	defer b.Close()
	b.pageURL = b.evaluate("location.href").(string)
	b.writeCertificate()
	clip := source.NewClip(checkError(os.ReadFile("show.h264")), checkError(os.ReadFile(*repository+"/internal/media/source/clip/demo.ogg")))
	go func() { _ = b.PublishClip(ctx, clip) }() // A failure shows as missing frames.
	for _, relay := range b.Cluster.ListNodes(config.RoleRelay, localcluster.DefaultRegion) {
		if !relay.Config.Relay.OriginOnly {
			p := &proxy{relay: relay, quic: allocateAddress(), ice: allocateAddress()}
			p.QUICPort, p.ICEPort, p.OfferPort = checkError(b.Bridge.Listen(p.quic)).Port(), checkError(b.Bridge.Listen(p.ice)).Port(), p.ice.Port()
			b.proxies[relay.Config.Relay.Advertise[0].Port()] = p
			defer p.stop()
		}
	}
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(*repository+"/experiments/webtransport/web")))
	mux.Handle("/engine.wasm", http.FileServer(http.Dir(".")))
	listener := checkError(net.Listen("tcp4", "127.0.0.1:0"))
	go func() { checkError(0, http.Serve(listener, mux)) }()
	prototypeURL = "http://" + listener.Addr().String() + "/"
	time.Sleep(3 * time.Second)
	if *loadCount > 0 {
		b.measureServerLoad(ctx)
		return
	}
	classes := checkError(scenario.Load(*repository + "/scenarios/showtime.toml")).Links
	for index, classIndex := range strings.Split(*links, ",") {
		class, random := classes[classIndex[0]-'0'], scenario.NewRandom(*seed, uint64(index))
		parameters, trialSeed := class.DrawParameters(random), random.Uint64()
		parameters.MTU = 0 // A chunk of 1,232 bytes does not fit into either transport at an MTU of 1,280.
		for variant := range strings.SplitSeq(*variants, ",") {
			result := map[string]any{"variant": variant, "link": class.Name}
			b.runTrial(variant, parameters, trialSeed, result)
			fmt.Println(string(checkError(json.Marshal(result))))
			checkError(0, b.Cluster.Start(ctx))
		}
	}
}
