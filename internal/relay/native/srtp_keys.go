package native

import (
	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/crypto/srtp"
)

// srtpContexts holds a connection's SRTP keys. They come from that connection's own key exchange and are never
// stored or shared, and srtp.Sender only counts up, so no key and packet index repeat (P3).
type srtpContexts struct {
	sender   *srtp.Sender
	receiver *srtp.Receiver
}

func (s *srtpContexts) initialize(dtls *dtls13.Conn) error {
	clientKeys, serverKeys, err := srtp.ExportKeys(srtp.ProfileAES128GCM, dtls.ExportKeyingMaterial)
	if err != nil {
		return err
	}
	s.sender, err = srtp.NewSender(serverKeys)
	if err != nil {
		return err
	}
	s.receiver, err = srtp.NewReceiver(clientKeys)
	return err
}
