package bridge

import (
	"errors"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	rtmphandshake "github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"
)

func encodeCommand(name string, arguments ...any) string {
	body, err := append(amf0.Data{name, 1.0}, arguments...).Marshal()
	if err != nil {
		panic(err)
	}
	return string(body)
}

// scriptedCommand is sent with a prefix for AMF3 if kind says so. The encoder then waits for the command named answer, if any.
type scriptedCommand struct {
	kind         message.Type
	body, answer string
}

// sendCommands returns the host that the server sees.
func sendCommands(t *testing.T, commands []scriptedCommand) *rtmpHost {
	client, server := net.Pipe()
	t.Cleanup(func() { server.Close() })
	answers := make(chan string, 100)
	go func() {
		defer client.Close()
		if _, _, err := rtmphandshake.DoClient(client, false, false); err != nil {
			return
		}
		go func() {
			defer close(answers)
			for reader := newChunkReader(client); ; {
				received, err := reader.readMessage()
				if err != nil {
					return
				}
				answers <- parseCommand(received).name
			}
		}()
		for _, command := range slices.Insert(commands, 0, scriptedCommand{message.TypeSetChunkSize, "\x00\x01\x00\x00", ""}) {
			_, _ = client.Write(encodeChunks([]byte{3}, byte(command.kind), 0, command.body)) // The server reports a failure.
			for answer, isOpen := "", true; isOpen && answer != command.answer; {
				answer, isOpen = <-answers
			}
		}
	}()
	host, err := acceptRTMPHost(server)
	requireNoError(t, err)
	return host
}

func TestRTMPAcceptsEachFormOfTheCommands(t *testing.T) {
	connect := func(name, value string) scriptedCommand {
		return scriptedCommand{message.TypeCommandAMF0, encodeCommand("connect", amf0.Object{{Key: name, Value: value}}), "_result"}
	}
	command := func(answer, name string, arguments ...any) scriptedCommand {
		return scriptedCommand{message.TypeCommandAMF0, encodeCommand(name, arguments...), answer}
	}
	usualConnect, usualPublish := connect("tcUrl", "rtmp://host/live"), command("", "publish", nil, "sale?token=a", "live")
	withDate := usualConnect
	withDate.body = strings.Replace(withDate.body, "\x03\x00\x05tcUrl", "\x03\x00\x01d\x0b"+strings.Repeat("\x00", 10)+"\x00\x05tcUrl", 1)
	for name, commands := range map[string][]scriptedCommand{
		"no tcUrl":                      {connect("app", "live"), usualPublish},
		"tcUrl without a scheme":        {connect("tcUrl", "host:1935/live"), usualPublish},
		"date in the connect object":    {withDate, usualPublish},
		"token in the URL":              {connect("tcUrl", "rtmp://host/live?token=a"), command("", "publish", nil, "sale")},
		"show in the URL":               {connect("tcUrl", "rtmp://host/live/sale"), command("", "publish", nil, "?token=a")},
		"whole key in the URL":          {connect("tcUrl", "'rtmp://host/live/sale?token=a'"), command("", "publish", nil, "")},
		"createStream without a null":   {usualConnect, command("_result", "createStream"), usualPublish},
		"waits for releaseStream":       {usualConnect, command("_result", "releaseStream", nil, "sale"), usualPublish},
		"waits for onFCPublish":         {usualConnect, command("onFCPublish", "FCPublish", nil, "sale"), usualPublish},
		"waits for the bandwidth check": {usualConnect, command("_result", "_checkbw", nil), usualPublish},
		"AMF3": {
			{message.TypeCommandAMF3, "\x00" + usualConnect.body, "_result"}, {message.TypeCommandAMF3, "\x00" + usualPublish.body, ""},
		},
	} {
		t.Run(name, func(t *testing.T) {
			if feed, token, err := parseStreamKey(sendCommands(t, commands).streamKey); feed.show != "sale" || token != "a" {
				t.Errorf("show = %q, token = %q and error %v, expected sale and a", feed.show, token, err)
			}
		})
	}
}

func TestAnotherStreamKeyOnOneConnectionReachesNoShow(t *testing.T) {
	chunks := slices.Concat(encodeChunks([]byte{3}, 20, 0, encodeCommand("publish", nil, "other")), encodeChunks([]byte{6}, 9, 0, testVideoBody))
	if times, err := readRTMPChunks(t, chunks); !errors.Is(err, errStreamKeyChanged) || !slices.Equal(times, []time.Duration(nil)) {
		t.Errorf("times = %v and error %v, expected none and errStreamKeyChanged", times, err)
	}
}
