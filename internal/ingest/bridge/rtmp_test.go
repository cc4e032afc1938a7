package bridge

import (
	"context"
	"errors"
	"net"
	"net/url"
	"testing"
	"time"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/message"
)

// publishCodecChange sends an H.265 configuration on an H.264 track.
func publishCodecChange(ctx context.Context, client *gortmplib.Client) error {
	if err := client.Initialize(ctx); err != nil {
		return err
	}
	parameterSets := []mp4.AVCParameterSet{{Length: 1, NALUnit: []byte{7}}}
	avcConfig := &mp4.AVCDecoderConfiguration{
		NumOfSequenceParameterSets: 1, SequenceParameterSets: parameterSets,
		NumOfPictureParameterSets: 1, PictureParameterSets: parameterSets,
	}
	avcConfig.SetType(mp4.BoxTypeAvcC())
	for _, video := range []*message.Video{
		{Codec: message.CodecH264, Type: message.VideoTypeConfig, AVCConfig: avcConfig},
		{Codec: message.CodecH265, Type: message.VideoTypeConfig, HEVCConfig: &mp4.HvcC{}, DTS: 3 * time.Second},
	} {
		video.ChunkStreamID = message.VideoChunkStreamID
		if err := client.Write(video); err != nil {
			return err
		}
	}
	return nil
}

func TestRTMPCodecChangeReturnsAnError(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	client := &gortmplib.Client{
		URL: &url.URL{Scheme: "rtmp", Host: listener.Addr().String(), Path: "/live/sale"}, Publish: true,
	}
	clientResult := make(chan error, 1)
	go func() { clientResult <- publishCodecChange(t.Context(), client) }()
	conn, err := listener.Accept()
	requireNoError(t, err)
	defer conn.Close()
	host := newRTMPHost(conn)
	host.extendDeadline()
	requireNoError(t, host.session.Initialize())
	requireNoError(t, host.session.AcceptConn())
	if err := host.readMedia(t.Context(), func(packet) error { return nil }); !errors.Is(err, errRTMPCodec) {
		t.Errorf("readMedia returned %v, expected errRTMPCodec", err)
	}
	requireNoError(t, <-clientResult)
	client.Close()
}
