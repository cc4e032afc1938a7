package cue

import (
	"testing"
	"time"
)

func TestCueExpiresOnlyInACache(t *testing.T) {
	var writer Writer
	writer.AddCues(startTime, append(makeCue("long", 0, time.Hour), makeCue("short", 0, 3*time.Second)...))
	writeTime := startTime.Add(2500 * time.Millisecond)
	messages := new(Reader).ReadCues(writeFrame(&writer, 1, writeTime.Sub(startTime), true))
	for delay, expected := range map[time.Duration][2]bool{
		maxLiveDelay: {false, false}, 2 * time.Second: {false, true}, 135 * time.Second: {false, true}, time.Hour: {true, true},
	} {
		for index, message := range messages {
			if message.IsExpired(writeTime.Add(delay)) != expected[index] || !message.GetPostTime().Equal(startTime) {
				t.Errorf("%+v after %v: expected expired = %t and the post time %v", message, delay, expected[index], startTime)
			}
		}
	}
}
