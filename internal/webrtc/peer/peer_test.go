package peer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func TestRoundTripsToMedia(t *testing.T) {
	for isDTLSClient, expectedCount := range map[bool]int{true: 2, false: 3} {
		var profile srtp.Profile
		runNetwork(t, func(relay, _ *Config) {
			relay.DTLSClient, relay.OnKeys = isDTLSClient, func(local, _ srtp.Keys) { profile = local.Profile }
		}, func(t *testing.T, n *testNetwork) {
			n.requireMedia(time.Second)
			if elapsed := n.clientEndpoint.firstInputTime.Sub(n.startTime); elapsed != time.Duration(expectedCount)*roundTripTime || profile != srtp.ProfileAES128GCM {
				t.Errorf("DTLSClient = %v: first packet after %v with profile %v, expected %d round trips and GCM", isDTLSClient, elapsed, profile, expectedCount)
			}
		})
	}
}

func TestHandshakeSurvivesLossOfEachFlight(t *testing.T) {
	for _, isDTLSClient := range []bool{true, false} {
		for droppedFlight := range 4 {
			runNetwork(t, func(relay, _ *Config) { relay.DTLSClient = isDTLSClient }, func(t *testing.T, n *testNetwork) {
				var flightTimes []time.Time
				n.shouldDrop = func(packet *testPacket) bool {
					if packet.isDTLS() && !slices.Contains(flightTimes, packet.deliveryTime) {
						flightTimes = append(flightTimes, packet.deliveryTime)
					}
					return packet.isDTLS() && len(flightTimes) == droppedFlight+1
				}
				n.requireMedia(time.Second)
				n.runFor(2 * handshakeLinger)
				if len(flightTimes) < 5 || n.relay.handshake != nil || n.client.handshake != nil {
					t.Errorf("flight %d: saw %d flights, expected a retransmission and then the release of DTLS state", droppedFlight, len(flightTimes))
				}
			})
		}
	}
}

// With -v, this test prints the table of journal/webrtc-handshake.md.
func TestHandshakeUnderRandomLoss(t *testing.T) {
	const seedCount, lossProbability = 200, 0.05
	for _, options := range []struct{ isDTLSClient, avoidsDuplicates bool }{{false, true}, {false, false}, {true, true}, {true, false}} {
		var durations []time.Duration
		for seed := range uint64(seedCount) {
			runNetwork(t, func(relay, client *Config) {
				relay.DTLSClient, relay.AvoidDuplicateFlights, client.AvoidDuplicateFlights = options.isDTLSClient, options.avoidsDuplicates, options.avoidsDuplicates
			}, func(_ *testing.T, n *testNetwork) {
				random := rand.New(rand.NewPCG(seed, 1))
				n.shouldDrop = func(*testPacket) bool { return random.Float64() < lossProbability }
				n.requireMedia(ConnectTimeout)
				durations = append(durations, n.clientEndpoint.firstInputTime.Sub(n.startTime))
			})
		}
		slices.Sort(durations)
		t.Logf("%+v: p50 %v, p90 %v, p99 %v", options, durations[seedCount/2], durations[seedCount*90/100], durations[seedCount*99/100])
	}
}

func TestWrongFingerprintGetsNoMedia(t *testing.T) {
	for _, isDTLSClient := range []bool{true, false} {
		runNetwork(t, func(relay, _ *Config) {
			relay.DTLSClient, relay.RemoteFingerprint = isDTLSClient, FormatFingerprint([32]byte{1})
		}, func(t *testing.T, n *testNetwork) {
			n.runFor(time.Second)
			if !strings.Contains(fmt.Sprint(n.relay.Err()), "fingerprint") || n.clientEndpoint.inputCount+n.relayEndpoint.inputCount > 0 {
				t.Errorf("relay error = %v after %d packets, expected a fingerprint error and no media", n.relay.Err(), n.clientEndpoint.inputCount)
			}
		})
	}
}

func TestWrongPasswordGetsNoAnswer(t *testing.T) {
	dropCount := 0
	runNetwork(t, func(relay, client *Config) {
		client.Remote.Password, relay.OnDrop = "wrong", func() { dropCount++ }
	}, func(t *testing.T, n *testNetwork) {
		n.shouldDrop = func(packet *testPacket) bool {
			if packet.isFromRelay {
				t.Fatal("the relay answered")
			}
			return false
		}
		n.runFor(ConnectTimeout + time.Second)
		if !errors.Is(n.relay.Err(), ErrConnectTimeout) || !errors.Is(n.client.Err(), ErrConnectTimeout) || dropCount == 0 {
			t.Errorf("errors = %v and %v after %d drops, expected timeouts", n.relay.Err(), n.client.Err(), dropCount)
		}
	})
}

func TestAddressThatDoesNotAnswerGetsNoMedia(t *testing.T) {
	runNetwork(t, nil, func(t *testing.T, n *testNetwork) {
		n.requireMedia(time.Second)
		check, sentBytes := n.client.agent.buildCheck(n.client.agent.mediaPair), 0
		n.shouldDrop = func(packet *testPacket) bool {
			if packet.clientPath == secondClientPath {
				if sentBytes += len(packet.data); packet.isMedia() {
					t.Fatal("the unvalidated address got media")
				}
			}
			return false
		}
		n.relay.HandleDatagram(time.Now(), secondClientPath, check)
		n.runFor(time.Second)
		n.requireMedia(time.Second / 2)
		if sentBytes == 0 || sentBytes > 3*len(check) {
			t.Errorf("the address got %d bytes for %d", sentBytes, len(check))
		}
	})
}

func TestMediaFollowsLatestNomination(t *testing.T) {
	runNetwork(t, nil, func(_ *testing.T, n *testNetwork) {
		for _, n.clientPath = range []udpio.Path{firstClientPath, secondClientPath, firstClientPath, {Remote: firstClientPath.Remote, TCP: true, Link: 1}} {
			n.requireMedia(consentInterval + time.Second)
		}
	})
}

func TestRestartKeepsKeysAndOldCredentialsUntilNomination(t *testing.T) {
	runNetwork(t, nil, func(t *testing.T, n *testNetwork) {
		n.requireMedia(time.Second)
		sender, oldCheck := n.relay.sender, n.client.agent.buildCheck(n.client.agent.mediaPair)
		n.relay.RestartICE(time.Now(), GenerateCredentials(), GenerateCredentials()) // Its response is lost.
		relayCredentials, clientCredentials := GenerateCredentials(), GenerateCredentials()
		n.relay.RestartICE(time.Now(), relayCredentials, clientCredentials)
		if !n.relay.demultiplexDatagram(time.Now(), firstClientPath, oldCheck) {
			t.Error("the old credentials were rejected before the new nomination")
		}
		n.clientPath = secondClientPath
		n.client.RestartICE(time.Now(), clientCredentials, relayCredentials)
		n.requireMedia(4 * roundTripTime)
		if n.relay.sender != sender || n.relay.demultiplexDatagram(time.Now(), firstClientPath, oldCheck) {
			t.Error("the restart changed the keys or kept the old credentials")
		}
	})
}

func TestClientUsesLaterCandidate(t *testing.T) {
	runNetwork(t, func(_, client *Config) { client.RemoteCandidates = []udpio.Path{makePath(9), relayPath} }, func(t *testing.T, n *testNetwork) {
		if n.requireMedia(time.Second); n.relay.agent.nominatedPair == nil {
			t.Error("the client did not nominate")
		}
	})
}

func TestConsentExpires(t *testing.T) {
	pathCount := 0
	runNetwork(t, func(relay, _ *Config) {
		relay.OnPath = func(_ udpio.Path, state PathState) {
			pathCount += map[PathState]int{PathAuthenticated: 1, PathRemoved: -1}[state]
		}
	}, func(t *testing.T, n *testNetwork) {
		n.runFor(2 * ConsentTimeout)
		for port := range uint16(100) {
			n.relay.HandleDatagram(time.Now(), makePath(1000+port), n.client.agent.buildCheck(n.client.agent.mediaPair))
		}
		if n.requireMedia(time.Second); pathCount != maxPairCount {
			t.Errorf("the relay has %d paths, expected %d", pathCount, maxPairCount)
		}
		silenceTime := time.Now()
		n.shouldDrop = func(packet *testPacket) bool {
			if packet.isMedia() && time.Since(silenceTime) > mediaSilenceTimeout+roundTripTime {
				t.Fatal("media continued past mediaSilenceTimeout")
			}
			return true
		}
		n.runFor(ConsentTimeout + time.Millisecond)
		if !errors.Is(n.relay.Err(), ErrConsentExpired) || !errors.Is(n.client.Err(), ErrConsentExpired) || pathCount != 0 {
			t.Errorf("errors = %v and %v with %d paths left", n.relay.Err(), n.client.Err(), pathCount)
		}
	})
}

func TestCloseNotifiesRemote(t *testing.T) {
	for _, age := range []time.Duration{time.Second, time.Minute} {
		runNetwork(t, func(_, client *Config) { client.KeepDTLS = true }, func(t *testing.T, n *testNetwork) {
			n.runFor(age)
			n.relay.Close(time.Now(), testOutput{n, true})
			if n.runFor(roundTripTime); !errors.Is(n.client.Err(), ErrClosedByRemote) {
				t.Errorf("at age %v: client error = %v", age, n.client.Err())
			}
		})
	}
}

type discardedOutput [udpio.MaxDatagramSize]byte

func (d *discardedOutput) AppendDatagram(_ udpio.Path, size int) []byte { return d[:size] }

func TestEstablishedPeerSendsKeepalivesAndDoesNotAllocate(t *testing.T) {
	const interval, pollCount = 100 * time.Millisecond, 20
	runNetwork(t, func(relay, _ *Config) { relay.KeepaliveInterval = interval }, func(t *testing.T, n *testNetwork) {
		n.runFor(2 * handshakeLinger)
		now, output := time.Now(), new(discardedOutput)
		poll := func() { now = n.relay.Poll(now, output) }
		if count := testing.AllocsPerRun(pollCount, poll); count > 0 {
			t.Errorf("Poll makes %v allocations", count)
		}
		n.relayEndpoint.nextTime = now.Add(time.Hour)
		poll()
		startTime, startCount := now, n.relay.sender.PacketCount
		for range pollCount {
			poll()
		}
		if count := n.relay.sender.PacketCount - startCount; count != pollCount || now.Sub(startTime) != pollCount*interval {
			t.Errorf("sent %d keepalives in %v", count, now.Sub(startTime))
		}
	})
}

func FuzzHandleSTUN(f *testing.F) {
	credentials := Credentials{"ufrag", "password"}
	client := agent{current: credentialPair{credentials, credentials}}
	f.Add(client.buildCheck(&candidatePair{isNominating: true}))
	f.Fuzz(func(t *testing.T, datagram []byte) {
		relay := newAgent(time.Now(), Config{Local: credentials, OnPath: func(udpio.Path, PathState) {}})
		if relay.handleSTUN(time.Now(), firstClientPath, datagram); relay.mediaPair != nil {
			t.Error("one datagram validated a path")
		}
	})
}

func TestEndpointGetsTheRTTOfTheFirstCheck(t *testing.T) {
	runNetwork(t, func(_, client *Config) { client.SendsSingleCopies = true }, func(t *testing.T, n *testNetwork) {
		if n.requireMedia(time.Second); n.relayEndpoint.initialRTT != roundTripTime {
			t.Errorf("initial RTT = %v, expected %v", n.relayEndpoint.initialRTT, roundTripTime)
		}
	})
}
