package media

import "testing"

func TestNewChildGetsAudioFromItsFirstKeyframe(t *testing.T) {
	const gopLength = 240
	stream := NewStream()
	for index := range gopLength {
		stream.Append(buildFrame(index, gopLength, []byte{1}))
		audio := buildFrame(index, 1, []byte{2})
		audio.Track = AudioTrack
		stream.Append(audio)
	}
	for _, track := range []Track{FirstVideoTrack, AudioTrack} {
		if position := stream.FindFrameForRelay(track, 0).Position; position != testGeneration {
			t.Errorf("track %d starts at position %d, expected %d", track, position, testGeneration)
		}
	}
}
