//go:build wasip1

// Command engine exports the SDK's viewer.Engine as a WebAssembly reactor. All times are performance.now() values.
// ../README.md has the build command.
package main

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
	"unsafe"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/klauspost/reedsolomon"

	"github.com/liverelay/liverelay/internal/media/audio"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/playout"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

//go:wasmimport host sendDatagram
func sendDatagram(port, link uint32, data unsafe.Pointer, size uint32)

//go:wasmimport host decodeVideo
func decodeVideo(data unsafe.Pointer, size uint32, isKeyframe, isDecodeOnly bool, presentationMs float64)

//go:wasmimport host reportEvent
func reportEvent(text string)

//go:wasmimport host suggestStandby
func suggestStandby(port uint32) (standbyPort uint32)

var (
	origin      = time.Now()
	buffer      [16 << 10]byte
	pcm         [4096]int16
	engine      *viewer.Engine
	audioOutput *playout.AudioOutput
	renderer    = audio.NewRenderer()
	output      hostOutput
	loopback    = netip.MustParseAddr("127.0.0.1") // The testbed's relays differ only in their ports.
)

func main() {}

func convertToTime(ms float64) time.Time { return origin.Add(time.Duration(ms * 1e6)) }
func convertToMs(t time.Time) float64    { return float64(t.Sub(origin)) / 1e6 }

func checkError[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// hostOutput holds one datagram, because the engine fills its buffer after AppendDatagram has returned.
type hostOutput struct {
	path udpio.Path
	data [1500]byte
	size int
}

func (o *hostOutput) AppendDatagram(path udpio.Path, size int) []byte {
	o.flush()
	o.path, o.size = path, size
	return o.data[:size]
}

func (o *hostOutput) flush() {
	if o.size > 0 && !o.path.TCP {
		sendDatagram(uint32(o.path.Remote.Port()), o.path.Link, unsafe.Pointer(&o.data), uint32(o.size))
	}
	o.size = 0
}

// warmUp builds the P-256 and Reed-Solomon tables and has the handshake's arithmetic compiled before the tap.
//
//go:wasmexport warmUp
func warmUp() {
	key := checkError(ecdsa.GenerateKey(elliptic.P256(), nil))
	checkError(viewer.NewTrust([][]byte{checkError(x509.MarshalPKIXPublicKey(key.Public()))}))
	var galois reedsolomon.LowLevel
	for coefficient := range 256 {
		galois.GalMulSliceXor(byte(coefficient), buffer[:1192], buffer[2048:2048+1192])
	}
	for range 3 {
		ecdsa.VerifyASN1(&key.PublicKey, buffer[:32], checkError(ecdsa.SignASN1(cryptorand.Reader, key, buffer[:32])))
		var public, secret x25519.Key
		x25519.KeyGen(&public, &secret)
		x25519.Shared(&public, &secret, &public)
		checkError(cipher.NewGCM(checkError(aes.NewCipher(buffer[:16])))).Seal(nil, buffer[:12], buffer[:], nil)
	}
}

//go:wasmexport getBuffer
func getBuffer() unsafe.Pointer { return unsafe.Pointer(&buffer) }

// start reads the show, token, bootstrap document and pass document from buffer, separated by zero bytes.
//
//go:wasmexport start
func start(nowMs float64, size uint32) {
	fields := bytes.Split(buffer[:size], []byte{0})
	bootstrap := checkError(control.ParseBootstrap(fields[2]))
	var entries []netip.AddrPort
	for _, entry := range bootstrap.Regions[0].Entries {
		entries = append(entries, netip.MustParseAddrPort(entry))
	}
	audioOutput = &playout.AudioOutput{}
	engine = viewer.New(convertToTime(nowMs), viewer.Config{
		Regions: [][]netip.AddrPort{entries}, Trust: checkError(viewer.NewTrust(bootstrap.RootKeys)),
		Show: string(fields[0]), Token: string(fields[1]), Pass: checkError(control.ParsePassDocument(fields[3])),
		Seed: rand.Uint64(), Policy: playout.DefaultPolicy(), Audio: audioOutput, ReplaceAlternates: preferStandby,
		OnVideo: func(_ time.Time, frame playout.VideoFrame) {
			decodeVideo(unsafe.Pointer(&frame.Data[0]), uint32(len(frame.Data)), frame.Keyframe, frame.IsDecodeOnly,
				convertToMs(frame.PresentationTime))
		},
		OnEvent: func(event viewer.Event) {
			switch event.Kind {
			case viewer.EventConnected, viewer.EventInterrupted, viewer.EventTickets:
				reportEvent(fmt.Sprintf("%s %v %d %d", event.Kind, event.Request, event.Path.Remote.Port(), event.Epoch))
			}
		},
	})
}

// preferStandby puts the relay to which the host has an open transport first.
func preferStandby(relays []control.Relay) []control.Relay {
	if len(relays) > 0 {
		port := uint16(suggestStandby(uint32(relays[0].Addresses[0].Port())))
		if index := slices.IndexFunc(relays, func(r control.Relay) bool { return r.Addresses[0].Port() == port }); index > 0 {
			relays[0], relays[index] = relays[index], relays[0]
		}
	}
	return relays
}

//go:wasmexport handleDatagram
func handleDatagram(nowMs float64, port, link, size uint32) {
	path := udpio.Path{Remote: netip.AddrPortFrom(loopback, uint16(port)), Link: link}
	engine.HandleDatagram(convertToTime(nowMs), path, buffer[:size])
}

// poll returns the next deadline, or -1 once the engine has stopped.
//
//go:wasmexport poll
func poll(nowMs float64) float64 {
	deadline := engine.Poll(convertToTime(nowMs), &output)
	output.flush()
	if deadline.IsZero() {
		reportEvent(fmt.Sprint("stopped ", engine.Err()))
		return -1
	}
	return convertToMs(deadline)
}

//go:wasmexport renderAudio
func renderAudio(nowMs, latencyMs float64, sampleCount uint32) unsafe.Pointer {
	now, heardTime := convertToTime(nowMs), convertToTime(nowMs+latencyMs)
	renderer.Render(pcm[:sampleCount*audio.ChannelCount], func(offset time.Duration) audio.Step {
		return audioOutput.NextStep(now, heardTime.Add(offset)).Step
	})
	return unsafe.Pointer(&pcm)
}

//go:wasmexport notifyNetworkChange
func notifyNetworkChange(nowMs float64, link uint32) {
	engine.NotifyNetworkChange(convertToTime(nowMs), link)
}

//go:wasmexport getBufferDelay
func getBufferDelay() float64 { return float64(engine.GetStatistics().Playout.BufferDelay) / 1e6 }

//go:wasmexport leave
func leave(nowMs float64) {
	engine.Leave(convertToTime(nowMs), &output)
	output.flush()
}
