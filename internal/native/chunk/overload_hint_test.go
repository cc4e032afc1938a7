package chunk

import (
	"math"
	"testing"
	"time"
)

func TestOverloadHintRoundTripsWithinItsBounds(t *testing.T) {
	hint := OverloadHint{SilenceTimeout: 350 * time.Millisecond, Lifetime: 3 * time.Second}
	if decoded := DecodeOverloadHint(hint.Encode()); decoded != hint {
		t.Errorf("decoded = %+v, expected %+v", decoded, hint)
	}
	expected := OverloadHint{MaxHintedSilenceTimeout, MaxHintLifetime, true}
	if decoded := DecodeOverloadHint(math.MaxUint32); decoded != expected {
		t.Errorf("decoded = %+v, expected %+v", decoded, expected)
	}
}
