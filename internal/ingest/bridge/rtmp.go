package bridge

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/amf0"
	rtmpcodecs "github.com/bluenviron/gortmplib/pkg/codecs"
	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"github.com/liverelay/liverelay/internal/media"
)

var errMalformedRTMP = errors.New("the RTMP media is malformed, or has changed its codec")

// ServeRTMP serves hosts until ctx ends, and closes listener. A TLS listener makes it RTMPS.
func (s *Server) ServeRTMP(ctx context.Context, listener net.Listener) error {
	context.AfterFunc(ctx, func() { listener.Close() })
	refuseConnection := func(conn net.Conn) {
		s.refusals.WithLabelValues(string(refusalFull)).Inc()
		conn.Close()
	}
	err := acceptConnections(ctx, s.options.MaxShowCount, listener.Accept, s.serveRTMPConnection, refuseConnection)
	if err != nil {
		return fmt.Errorf("accept an RTMP connection: %w", err)
	}
	return nil
}

func (s *Server) serveRTMPConnection(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	host := rtmpHost{conn: conn, session: &gortmplib.ServerConn{RW: conn}}
	host.extendDeadline()
	if host.session.Initialize() != nil || host.session.AcceptConn() != nil {
		// The library's errors can quote the stream key.
		s.options.Logger.Debug("an RTMP handshake failed", "remote_address", conn.RemoteAddr())
		return
	}
	if !host.session.Publish {
		s.refuseHost(host, s.options.Logger, fmt.Errorf("this server does not play shows; %w", errBadStreamKey))
		return
	}
	s.serveHost(ctx, host.session.URL.Path+"?"+host.session.URL.RawQuery, host)
}

type rtmpHost struct {
	conn    net.Conn
	session *gortmplib.ServerConn
}

func (h rtmpHost) extendDeadline() {
	_ = h.conn.SetDeadline(time.Now().Add(hostTimeout)) // The next read reports a closed connection.
}

func (h rtmpHost) refuse(reason error) {
	_, description := classifyRefusal(reason)
	h.extendDeadline()
	_ = h.session.Write(&message.CommandAMF0{ // The connection closes either way.
		ChunkStreamID:   5,
		MessageStreamID: 0x1000000, // Stream 1, which RTMP writes in little-endian order.
		Name:            "onStatus",
		Arguments: []any{nil, amf0.Object{
			{Key: "level", Value: "error"},
			{Key: "code", Value: "NetStream.Publish.Rejected"},
			{Key: "description", Value: description},
		}},
	})
}

func (h rtmpHost) copyMedia(ctx context.Context, destination io.Writer) (err error) {
	// gortmplib panics on an H.265 configuration in an H.264 track. One host's input must not end the other shows.
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%w: %v", errMalformedRTMP, value)
		}
	}()
	defer context.AfterFunc(ctx, func() { h.conn.Close() })()
	h.extendDeadline()
	reader := &gortmplib.Reader{Conn: h.session}
	if err := reader.Initialize(); err != nil {
		return fmt.Errorf("read the RTMP tracks: %w", err)
	}
	buffered := bufio.NewWriter(destination)
	remuxer := rtmpRemuxer{reader: reader, writer: &mpegts.Writer{W: buffered}}
	for _, track := range reader.Tracks() {
		remuxer.addTrack(track)
	}
	remuxer.keepError(remuxer.writer.Initialize())
	for remuxer.err == nil {
		h.extendDeadline()
		remuxer.keepError(reader.Read())
		remuxer.keepError(buffered.Flush())
	}
	return remuxer.err
}

// rtmpRemuxer writes each frame that reader reads to writer.
type rtmpRemuxer struct {
	reader *gortmplib.Reader
	writer *mpegts.Writer
	err    error
}

func (r *rtmpRemuxer) keepError(err error) { r.err = errors.Join(r.err, err) }

func (r *rtmpRemuxer) addTrack(input *gortmplib.Track) {
	output := &mpegts.Track{}
	switch codec := input.Codec.(type) {
	case *rtmpcodecs.H264:
		output.Codec = &tscodecs.H264{}
		r.reader.OnDataH264(input, func(pts, dts time.Duration, units [][]byte) {
			r.keepError(r.writer.WriteH264(output, convertToTicks(pts), convertToTicks(dts), units))
		})
	case *rtmpcodecs.MPEG4Audio:
		output.Codec = &tscodecs.MPEG4Audio{Config: *codec.Config}
		r.reader.OnDataMPEG4Audio(input, func(pts time.Duration, unit []byte) {
			r.keepError(r.writer.WriteMPEG4Audio(output, convertToTicks(pts), [][]byte{unit}))
		})
	default:
		r.keepError(fmt.Errorf("an RTMP track has the codec %T; set the encoder to H.264 and AAC", codec))
		return
	}
	r.writer.Tracks = append(r.writer.Tracks, output)
}

// convertToTicks returns a time on the 90 kHz clock of MPEG-TS, which video tracks use too.
func convertToTicks(offset time.Duration) int64 {
	return media.FirstVideoTrack.ConvertToTicks(offset.Microseconds())
}
