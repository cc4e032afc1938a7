package membership

import (
	"encoding/json"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
)

// Region is the part of *List through which a component sees and addresses the other nodes. Simulations replace it.
type Region interface {
	GetSelf() Member
	GetSnapshot() *Snapshot
	SendMessage(to ids.RelayID, kind byte, payload []byte)
	HandleMessages(kind byte, handle func(payload []byte))
}

// EncodeJSON returns the payload for message, whose type must be encodable.
func EncodeJSON(message any) []byte {
	payload, err := json.Marshal(message)
	if err != nil {
		panic(err)
	}
	return payload
}

// HandleJSON passes the well-formed messages of kind to handle.
func HandleJSON[Message any](region Region, kind byte, handle func(now time.Time, message Message)) {
	region.HandleMessages(kind, func(payload []byte) {
		var message Message
		if json.Unmarshal(payload, &message) == nil {
			handle(time.Now(), message)
		}
	})
}
