package relaylink

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// derivePSKs returns the pre-shared keys that may authenticate connection id. The current one is first.
func derivePSKs(keyring *auth.Keyring, id connectionID) [][]byte {
	return keyring.DeriveNodeKeys(fmt.Sprintf("liverelay link %d %016x", Version, id))
}

// keyState is the standing of a connection's pre-shared key.
type keyState uint8

const (
	keyCurrent keyState = iota
	keyAccepted
	keyRetired
)

// connectionKey follows the pre-shared key of one connection through key rotations.
type connectionKey struct {
	id       connectionID
	psk      []byte
	revision int
	state    keyState
}

func (k *connectionKey) checkState(keyring *auth.Keyring) keyState {
	if revision := keyring.GetRevision(); revision != k.revision {
		k.revision = revision
		switch slices.IndexFunc(derivePSKs(keyring, k.id), func(psk []byte) bool { return bytes.Equal(psk, k.psk) }) {
		case 0:
			k.state = keyCurrent
		case -1:
			k.state = keyRetired
		default:
			k.state = keyAccepted
		}
	}
	return k.state
}

// side is a relay's part in a connection.
type side uint8

const (
	sideChild side = iota
	sideParent
)

// channel encrypts and decrypts the packets of one connection, and collects outgoing records into packets.
type channel struct {
	sender   *srtp.Sender
	receiver *srtp.Receiver
	header   transport.RTPHeader
	// payload holds the records of the next packet.
	payload []byte
}

func newChannel(id connectionID, dtls *dtls13.Conn, self side, output udpio.Output, path udpio.Path) (*channel, error) {
	sendKeys, receiveKeys, err := srtp.ExportKeys(srtp.ProfileAES128GCM, dtls.ExportKeyingMaterial)
	if err != nil {
		return nil, err
	}
	if self == sideParent {
		sendKeys, receiveKeys = receiveKeys, sendKeys
	}
	sender, senderErr := srtp.NewSender(sendKeys)
	receiver, receiverErr := srtp.NewReceiver(receiveKeys)
	if err := errors.Join(senderErr, receiverErr); err != nil {
		return nil, err
	}
	sender.Output = output
	sender.Path = path
	return &channel{
		sender: sender, receiver: receiver, payload: make([]byte, 0, maxPayloadSize),
		header: transport.RTPHeader{PayloadType: typeRecords, Timestamp: uint32(id >> 32), SSRC: uint32(id)},
	}, nil
}

// openPacket decrypts datagram in place, and returns its records.
func (c *channel) openPacket(datagram []byte) (payload []byte, index transport.PacketIndex, err error) {
	packet, index, err := c.receiver.OpenRTP(datagram)
	if err != nil {
		return nil, 0, err
	}
	return packet[srtp.RTPHeaderSize:], index, nil
}

func (c *channel) freeSize() int { return maxPayloadSize - len(c.payload) }

// padPacket fills the next packet, because a GSO send ends at the first packet that is shorter.
func (c *channel) padPacket() {
	clear(c.payload[len(c.payload):maxPayloadSize])
	c.payload = c.payload[:maxPayloadSize]
}

// sendPacket sends the collected records, or a keepalive if there are none.
func (c *channel) sendPacket() {
	c.sendCopy()
	c.payload = c.payload[:0]
}

// sendCopy sends the collected records under a new packet index, and keeps them.
func (c *channel) sendCopy() transport.PacketIndex { return c.sender.WriteRTP(c.header, c.payload) }

// sendClose tells the peer that the connection has ended.
func (c *channel) sendClose() {
	c.payload = appendRecordHeader(c.payload[:0], recordClose, 0, 0)
	c.sendPacket()
}
