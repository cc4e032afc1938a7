package quorum

import (
	"errors"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/store"
)

func startRedemption() *Client {
	client := NewClient(ClientOptions{})
	client.quorum.StartRedemption(startTime, store.RedeemRequest{}, func(error) {})
	client.handleWakeUp(startTime)
	return client
}

func TestPauseOfTheCallerDoesNotFailACall(t *testing.T) {
	for _, pause := range []time.Duration{store.DefaultTimeout, store.DefaultTimeout + time.Millisecond, time.Minute} {
		client, now := startRedemption(), startTime.Add(pause)
		client.handleWakeUp(now) // The timer fires before the links read the results.
		for replicaIndex := range 2 {
			if err := client.quorum.HandleResults(now, replicaIndex, encodeGrant(replicaIndex, 0)); err != nil {
				t.Fatal(err)
			}
		}
		if completions := client.quorum.Completions; len(completions) != 1 || completions[0].err != nil {
			t.Errorf("pause %v: completions = %+v, expected one without an error", pause, completions)
		}
	}
}

func TestUnansweredCallFailsAtItsTimeout(t *testing.T) {
	client, now := startRedemption(), startTime
	for !client.wakeTime.IsZero() {
		now = client.wakeTime
		client.handleWakeUp(now)
	}
	if err := client.quorum.Completions[0].err; !errors.Is(err, store.ErrNoQuorum) || now.Sub(startTime) != store.DefaultTimeout {
		t.Errorf("err = %v after %v, expected ErrNoQuorum after %v", err, now.Sub(startTime), store.DefaultTimeout)
	}
}
