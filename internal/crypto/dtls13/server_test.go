package dtls13

import (
	"bytes"
	"errors"
	"testing"

	"golang.org/x/crypto/cryptobyte"
)

func TestBatchAnswersEachOfferByItself(t *testing.T) {
	var server Server
	serverShares := map[string]bool{}
	for size := 1; size <= MaxBatchSize; size++ {
		modes := makeModes(t) // Each batch has a new certificate.
		var offers []*Offer
		var clients []*Client
		var expectedErrors []error
		for index := range size {
			psk := modes[(index+size)%len(modes)].psk
			client := NewClient(psk)
			offer, expected := &Offer{ClientHello: client.GetHello(), PSK: psk}, error(nil)
			switch {
			case index == 2:
				offer.ClientHello, expected = nil, errMalformedHello
			case index == 4:
				offer.PSK, expected = []byte("another key"), ErrBadBinder
			case index == 5 && psk == nil:
				offer.ClientHello = bytes.Replace(offer.ClientHello, client.share.public[:], make([]byte, shareSize), 1)
				expected = errLowOrderShare
			}
			offers, clients, expectedErrors = append(offers, offer), append(clients, client), append(expectedErrors, expected)
		}
		server.Accept(&modes[0].certificate, offers...)
		for index, offer := range offers {
			if !offer.IsAnswered() || !errors.Is(offer.Err, expectedErrors[index]) || (offer.Conn == nil) != (offer.Err != nil) {
				t.Fatalf("offer %d of %d = %+v, expected the error %v", index, size, offer, expectedErrors[index])
			}
			if offer.Err != nil {
				continue
			}
			conn, err := clients[index].HandleFlight(offer.ServerFlight, modes[0].verifyCertificate)
			requireNoError(t, err)
			_, err = offer.Conn.HandleDatagram(conn.AppendFinished(nil))
			requireNoError(t, err)
			serverHello, _ := readPlaintextRecord((*cryptobyte.String)(&offer.ServerFlight), typeServerHello)
			share := clients[index].parseServerHello(serverHello)
			if share == nil || serverShares[string(share)] {
				t.Fatalf("offer %d of %d has the server share %x, expected a new one", index, size, share)
			}
			serverShares[string(share)] = true
		}
	}
}
