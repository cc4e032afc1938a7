package cue

import (
	"testing"
	"time"
)

func TestAgeIncludesTheTimeInCaches(t *testing.T) {
	var writer Writer
	writer.AddCues(startTime, append(makeCue("long", 0, time.Hour), makeCue("short", 0, 5*time.Second)...))
	writeTime := startTime.Add(2 * time.Second)
	short := new(Reader).ReadCues(writeFrame(&writer, 1, 2*time.Second, true))[1]
	for name, test := range map[string]struct {
		arrivalTime time.Time
		expectedAge time.Duration
		isExpired   bool
	}{
		"live":          {writeTime.Add(maxLiveDelay), 2 * time.Second, false},
		"cached":        {writeTime.Add(2 * time.Second), 4 * time.Second, false},
		"expired":       {writeTime.Add(3 * time.Second), 5 * time.Second, true},
		"unknown clock": {time.Time{}, 2 * time.Second, false},
	} {
		if age, isExpired := short.ComputeAge(test.arrivalTime); age != test.expectedAge || isExpired != test.isExpired {
			t.Errorf("%s: age %v and expired = %t, expected %v and %t", name, age, isExpired, test.expectedAge, test.isExpired)
		}
	}
	if age, isExpired := (Message{AgeMillis: 1000}).ComputeAge(writeTime); age != time.Second || isExpired {
		t.Errorf("a message of an older origin has age %v and expired = %t, expected 1s and false", age, isExpired)
	}
}
