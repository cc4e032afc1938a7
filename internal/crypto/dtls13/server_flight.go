package dtls13

import "github.com/liverelay/liverelay/internal/crypto/x25519batch"

// flightBuilder holds the server flight for one offer, between the steps that a batch shares.
type flightBuilder struct {
	offer       *Offer
	clientHello []byte
	earlySecret digest
	schedule    keySchedule
	// messages follow serverHello, and the last of them has the number sequence.
	serverHello, messages []byte
	sequence              uint16
}

// start adds the ServerHello and EncryptedExtensions.
func (f *flightBuilder) start(exchange *x25519batch.Exchange) error {
	f.serverHello = appendServerHello(f.serverHello[:0], exchange.Public[:], f.offer.PSK != nil)
	if err := f.schedule.start(&f.earlySecret, exchange.Secret, f.clientHello, f.serverHello); err != nil {
		return err
	}
	f.addMessage(typeEncryptedExtensions, appendUseSRTP(appendUint16s(make([]byte, 0, 16), uint16(4+len(useSRTPData)))))
	return nil
}

func (f *flightBuilder) addMessage(messageType uint8, body []byte) {
	f.sequence++
	f.messages = appendMessage(f.messages, messageType, f.sequence, body)
	f.schedule.addMessage(messageType, f.messages[len(f.messages)-len(body):])
}

// addCertificate leaves the request context and the entry's extension list empty.
func (f *flightBuilder) addCertificate(leaf []byte) {
	body := appendUint24(appendUint24(make([]byte, 1, 512), 3+len(leaf)+2), len(leaf))
	f.addMessage(typeCertificate, append(append(body, leaf...), 0, 0))
}

func (f *flightBuilder) addSignature(signature []byte) {
	f.addMessage(typeCertificateVerify, append(appendUint16s(make([]byte, 0, 80), signatureECDSAP256, uint16(len(signature))), signature...))
}

// finish answers the offer unless it has failed, and keeps only the buffers.
func (f *flightBuilder) finish() {
	if f.offer.Err == nil {
		finished := computeFinished(&f.schedule.serverSecret, f.schedule.getHash())
		f.addMessage(typeFinished, finished[:])
		flight := make([]byte, 0, plaintextHeaderSize+messageHeaderSize+len(f.serverHello)+RecordOverhead+len(f.messages))
		keys := deriveTrafficKeys(&f.schedule.serverSecret, epochHandshake)
		f.offer.ServerFlight = keys.sealRecord(appendPlaintextRecord(flight, typeServerHello, f.serverHello), contentHandshake, f.messages)
		f.offer.Conn = f.schedule.makeConn(false)
	}
	*f = flightBuilder{schedule: keySchedule{transcript: f.schedule.transcript}, serverHello: f.serverHello, messages: f.messages[:0]}
}

func appendServerHello(dst, share []byte, usePSK bool) []byte {
	extensions := appendUint16s(make([]byte, 0, 64), extensionSupportedVersions, 2, versionDTLS13,
		extensionKeyShare, 4+shareSize, groupX25519, shareSize)
	extensions = append(extensions, share...)
	if usePSK {
		extensions = appendUint16s(extensions, extensionPreSharedKey, 2, 0)
	}
	dst = append(appendUint16s(appendHelloPrefix(dst), suiteAES128GCM), 0)
	return append(appendUint16s(dst, uint16(len(extensions))), extensions...)
}
