package media

import "testing"

func TestTrimStreamsEvictsFromTheLargestTracks(t *testing.T) {
	var streams []*Stream
	for _, frameSize := range []int{10, 100, 200} {
		stream := NewStream()
		for position := range Position(10) {
			stream.Append(&Frame{Track: FirstVideoTrack, Keyframe: position == 0, Position: position, Data: make([]byte, frameSize)})
		}
		streams = append(streams, stream)
	}
	for _, step := range []struct{ limit, expectedSize, expectedKeyframeCount int }{{3100, 3100, 3}, {2500, 2500, 2}, {900, 900, 1}, {1, 310, 0}} {
		if size := TrimStreams(streams, step.limit); size != step.expectedSize {
			t.Errorf("limit %d leaves %d bytes, expected %d", step.limit, size, step.expectedSize)
		}
		for index, stream := range streams {
			if hasKeyframe := stream.GetLatestKeyframe(FirstVideoTrack) != nil; hasKeyframe != (index < step.expectedKeyframeCount) {
				t.Errorf("limit %d: stream %d has its keyframe = %t", step.limit, index, hasKeyframe)
			}
		}
	}
}
