package bridge

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"net/url"
	"strings"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// This file reads and answers RTMP's commands (RTMP 1.0, section 7.2). It reads only the values that it needs, because
// gortmplib refuses a whole command for one value of a rare type, and answers too few for some encoders.

const (
	amfNumber, amfString = 0x00, 0x02
	// amfNulls are the types null and undefined.
	amfNulls = "\x05\x06"

	commandChunkStreamID, statusChunkStreamID = 3, 5
	// mediaStreamID is stream 1, which RTMP writes in little-endian order.
	mediaStreamID = 0x1000000
	// These are the values that the server announces.
	serverWindowSize, serverChunkSize = 2_500_000, 65536
)

type rtmpCommand struct {
	// name is empty for another kind of message.
	name          string
	transactionID int
	arguments     []byte
}

func parseCommand(received rtmpMessage) (command rtmpCommand) {
	body := received.body
	switch received.kind {
	case message.TypeCommandAMF0:
	case message.TypeCommandAMF3: // It has one byte before values of AMF0.
		body = bytes.TrimPrefix(body, []byte{0})
	default:
		return command
	}
	if command.name, body = cutAMFString(body); len(body) >= 9 && body[0] == amfNumber {
		command.transactionID, command.arguments = int(math.Float64frombits(binary.BigEndian.Uint64(body[1:]))), body[9:]
	}
	return command
}

func (c rtmpCommand) isStreamRequest() bool { return c.name == "publish" || c.name == "play" }

// cutAMFString returns "" unless data starts with a string.
func cutAMFString(data []byte) (text string, rest []byte) {
	if len(data) < 3 || data[0] != amfString {
		return "", nil
	}
	end := min(3+int(binary.BigEndian.Uint16(data[1:])), len(data))
	return string(data[3:end]), data[end:]
}

// findProperty returns a string of the command's object, or "".
func (c rtmpCommand) findProperty(name string) string {
	_, value, _ := bytes.Cut(c.arguments, append([]byte{0, byte(len(name))}, name...))
	text, _ := cutAMFString(value)
	return text
}

// findApplication returns the path and query of a connect command's URL.
func (c rtmpCommand) findApplication() string {
	address := strings.Trim(cmp.Or(c.findProperty("tcUrl"), c.findProperty("tcurl")), "'")
	if parsed, err := url.Parse(address); err == nil && parsed.Host != "" && (parsed.Path != "" || parsed.RawQuery != "") {
		return parsed.RequestURI()
	}
	return c.findProperty("app")
}

// buildStreamKey returns the key of a publish command. The show and the token may each be in the application or the stream's name.
func (c rtmpCommand) buildStreamKey(application string) string {
	name, _ := cutAMFString(bytes.TrimLeft(c.arguments, amfNulls))
	applicationPath, applicationQuery, _ := strings.Cut(application, "?")
	namePath, nameQuery, _ := strings.Cut(strings.TrimSpace(name), "?")
	path, _ := url.PathUnescape(applicationPath + "/" + namePath) // The empty result of an error names no show.
	return path + "?" + nameQuery + "&" + applicationQuery
}

// buildAnswers returns the answers to any command but publish and play.
func (c rtmpCommand) buildAnswers() []message.Message {
	buildCommand := func(name string, transactionID int, arguments ...any) message.Message {
		return &message.CommandAMF0{ChunkStreamID: commandChunkStreamID, Name: name, CommandID: transactionID, Arguments: arguments}
	}
	switch c.name {
	case "connect":
		const dynamicLimit = 2
		status := append(buildStatus("status", "NetConnection.Connect.Success", "Connection succeeded."), amf0.ObjectEntry{Key: "objectEncoding", Value: 0.0})
		return []message.Message{
			&message.SetWindowAckSize{Value: serverWindowSize},
			&message.SetPeerBandwidth{Value: serverWindowSize, Type: dynamicLimit},
			&message.SetChunkSize{Value: serverChunkSize},
			buildCommand("_result", c.transactionID, amf0.Object{{Key: "fmsVer", Value: "FMS/3,0,1,123"}, {Key: "capabilities", Value: 31.0}}, status),
		}
	case "createStream":
		return []message.Message{buildCommand("_result", c.transactionID, nil, 1.0)}
	case "FCPublish":
		return []message.Message{
			buildCommand("_result", c.transactionID, nil, nil),
			buildCommand("onFCPublish", 0, nil, buildStatus("status", "NetStream.Publish.Start", "publish start")),
		}
	case "releaseStream", "_checkbw":
		return []message.Message{buildCommand("_result", c.transactionID, nil, nil)}
	default:
		return nil
	}
}

func buildStatus(level, code, description string) amf0.Object {
	return amf0.Object{{Key: "level", Value: level}, {Key: "code", Value: code}, {Key: "description", Value: description}}
}

// buildStreamStatus returns the answer to a publish or play command.
func (c rtmpCommand) buildStreamStatus(level, code, description string) message.Message {
	return &message.CommandAMF0{
		ChunkStreamID: statusChunkStreamID, MessageStreamID: mediaStreamID,
		Name: "onStatus", CommandID: c.transactionID, Arguments: []any{nil, buildStatus(level, code, description)},
	}
}
