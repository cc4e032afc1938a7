package media

import "testing"

const testGeneration = 1_000_000

// buildFrame returns a frame of a 25 fps track.
func buildFrame(index, gopLength int, data []byte) *Frame {
	return &Frame{
		Track: FirstVideoTrack, Generation: testGeneration, Position: Position(testGeneration + index),
		Keyframe: index%gopLength == 0, CaptureTime: int64(index) * 40_000, Data: data,
	}
}

func TestStreamRetention(t *testing.T) {
	for name, test := range map[string]struct {
		frameCount, gopLength, frameSize, expectedFirstIndex int
		expectKeyframe                                       bool
	}{
		"short GOP keeps 4 s":          {300, 25, 1000, 199, true},
		"long GOP keeps two keyframes": {600, 250, 1000, 250, true},
		"frame limit":                  {3000, 5000, 1000, 3000 - maxCachedFrames, false},
		"byte limit":                   {40, 5000, maxCachedBytes / 16, 24, false},
	} {
		t.Run(name, func(t *testing.T) {
			stream, data := NewStream(), make([]byte, test.frameSize)
			for index := range test.frameCount {
				stream.Append(buildFrame(index, test.gopLength, data))
			}
			for index := range test.frameCount {
				if isCached := stream.GetFrame(FirstVideoTrack, Position(testGeneration+index)) != nil; isCached != (index >= test.expectedFirstIndex) {
					t.Fatalf("frame %d cached = %t, expected frames from %d", index, isCached, test.expectedFirstIndex)
				}
			}
			if hasKeyframe := stream.GetLatestKeyframe(FirstVideoTrack) != nil; hasKeyframe != test.expectKeyframe {
				t.Errorf("keyframe cached = %t", hasKeyframe)
			}
			if bitrate, expected := stream.GetBitrate(FirstVideoTrack), test.frameSize*8*25; bitrate < expected-1 || bitrate > expected {
				t.Errorf("bitrate = %d, expected %d", bitrate, expected)
			}
		})
	}
}

func TestStreamAcceptsOnlyDecodableSuccessors(t *testing.T) {
	stream, notificationCount := NewStream(), 0
	cancel := stream.Subscribe(func() { notificationCount++ })
	for _, step := range []struct {
		index    int
		expected bool
	}{{1, false}, {10, true}, {10, false}, {0, false}, {12, false}, {11, true}, {30, true}} {
		if accepted := stream.Append(buildFrame(step.index, 10, nil)); accepted != step.expected {
			t.Fatalf("Append(frame %d) = %t", step.index, accepted)
		}
	}
	cancel()
	stream.Append(&Frame{Track: AudioTrack, Keyframe: true, Generation: 2 * testGeneration, Position: 2 * testGeneration})
	if stream.Append(buildFrame(40, 10, nil)) || stream.GetLatest(FirstVideoTrack) != nil {
		t.Error("the older generation is still in the cache")
	}
	if notificationCount != 3 {
		t.Errorf("notification count = %d, expected 3", notificationCount)
	}
}

func TestAudioIsCachedFromEveryCachedKeyframe(t *testing.T) {
	stream := NewStream()
	for index := range 740 {
		audio := buildFrame(index, 1, nil)
		audio.Track = AudioTrack
		stream.Append(audio)
		stream.Append(buildFrame(index, 250, nil))
	}
	for index, expected := range map[Position]bool{249: false, 250: true, 500: true} {
		if isCached := stream.GetFrame(AudioTrack, testGeneration+index) != nil; isCached != expected {
			t.Errorf("audio frame %d cached = %t, expected %t", index, isCached, expected)
		}
	}
	if frameCount := len(stream.ListStartFrames()); frameCount != 2*240 {
		t.Errorf("a new viewer needs %d frames, expected 240 of each track", frameCount)
	}
}

func TestEndedGenerationCannotReturn(t *testing.T) {
	stream := NewStream()
	stream.Append(buildFrame(0, 1, nil))
	stream.Clear()
	if stream.GetLatest(FirstVideoTrack) != nil || !stream.Append(buildFrame(1, 1, nil)) {
		t.Error("Clear kept a frame or ended the generation")
	}
	stream.EndGeneration(testGeneration - 1)
	if stream.GetLatest(FirstVideoTrack) == nil {
		t.Error("the end of an earlier generation removed a frame")
	}
	stream.EndGeneration(testGeneration)
	if stream.Append(buildFrame(2, 1, nil)) || stream.GetLatest(FirstVideoTrack) != nil {
		t.Error("the ended generation is in the cache")
	}
}
