package media

import (
	"bytes"
	"math"
	"runtime"
	"slices"
	"testing"
)

func TestTrimStreamsEvictsFromTheLargestTracks(t *testing.T) {
	var streams []*Stream
	const unit = 50_000 // Large beside TrackOverhead.
	for _, frameSize := range []int{1 * unit, 10 * unit, 20 * unit} {
		stream := NewStream()
		data := make([]byte, frameSize-FrameOverhead)
		for position := range Position(10) {
			stream.Append(&Frame{Track: FirstVideoTrack, Keyframe: position == 0, Position: position, Data: data})
		}
		streams = append(streams, stream)
	}
	for _, step := range []struct{ limit, expectedSize, expectedKeyframeCount int }{
		{310, 310, 3}, {250, 250, 2}, {90, 90, 1}, {0, 31, 0},
	} {
		step.limit = step.limit*unit + len(streams)*TrackOverhead
		step.expectedSize = step.expectedSize*unit + len(streams)*TrackOverhead
		if size := TrimStreams(streams, step.limit); size != step.expectedSize {
			t.Errorf("limit %d leaves %d bytes, expected %d", step.limit, size, step.expectedSize)
		}
		for index, stream := range streams {
			hasKeyframe := stream.GetLatestKeyframe(FirstVideoTrack) != nil
			if hasKeyframe != (index < step.expectedKeyframeCount) {
				t.Errorf("limit %d: stream %d has its keyframe = %t", step.limit, index, hasKeyframe)
			}
		}
	}
}

func measureHeap() int {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// Four shows of 6 Mbit/s with a GOP of 10 s need 30 MB for their keyframes' GOPs, and five times that with copies.
func TestLimitCountsAllCopiesAndReleasesThemBeforeKeyframes(t *testing.T) {
	const limit, gopLength, frameSize = 56 << 20, 250, 30_000
	packetize := func(frame *Frame) [][]byte { return slices.Collect(slices.Chunk(bytes.Clone(frame.Data), 1200)) }
	baseSize := measureHeap()
	streams := []*Stream{NewStream(), NewStream(), NewStream(), NewStream()}
	var countedSize int
	for index := range 2 * gopLength {
		for _, stream := range streams {
			frame := buildFrame(index, gopLength, make([]byte, frameSize))
			stream.Append(frame)
			frame.Chunks.GetPayloads(frame, packetize)
			frame.Parity.GetPayloads(frame, packetize)
			frame.RTPPayloads.GetPayloads(frame, packetize)
			eraFrame := frame.InEra(1)
			eraFrame.Chunks.GetPayloads(eraFrame, packetize)
		}
		countedSize = TrimStreams(streams, limit)
	}
	// The allocator rounds a size up by at most an eighth.
	heapSize := measureHeap() - baseSize
	if countedSize > limit || heapSize < countedSize || heapSize > countedSize*9/8 {
		t.Errorf("the heap holds %d bytes and %d are counted, expected both near the limit %d",
			heapSize, countedSize, limit)
	}
	for index, stream := range streams {
		keyframe := stream.GetLatestKeyframe(FirstVideoTrack)
		if keyframe == nil || len(keyframe.Chunks.GetPayloads(keyframe, packetize)) != frameSize/1200 {
			t.Errorf("stream %d has lost its keyframe or the keyframe's chunks", index)
		}
	}
}

func TestCacheReleasesCopiesThatNoViewerUses(t *testing.T) {
	const gopLength, usedIndex, unusedIndex, frameSize = 250, 1, 2, 30_000
	stream, packetizeCounts := NewStream(), map[*Frame]int{}
	packetize := func(frame *Frame) [][]byte {
		packetizeCounts[frame]++
		return [][]byte{bytes.Clone(frame.Data)}
	}
	var frames []*Frame
	for index := range gopLength {
		frame := buildFrame(index, gopLength, make([]byte, frameSize))
		frames = append(frames, frame)
		stream.Append(frame)
		for _, used := range []*Frame{frame, frames[min(usedIndex, index)]} {
			used.RTPPayloads.GetPayloads(used, packetize)
		}
	}
	if size := TrimStreams([]*Stream{stream}, math.MaxInt); size > gopLength*frameSize*5/4 {
		t.Errorf("the cache holds %d bytes, expected %d of frames and the copies of about a second", size, gopLength*frameSize)
	}
	for index, expectedCount := range map[int]int{0: 1, usedIndex: 1, unusedIndex: 2, gopLength - 1: 1} {
		frame := frames[index]
		if frame.RTPPayloads.GetPayloads(frame, packetize); packetizeCounts[frame] != expectedCount {
			t.Errorf("frame %d was packetized %d times, expected %d", index, packetizeCounts[frame], expectedCount)
		}
	}
}
