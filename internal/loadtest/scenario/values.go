package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/liverelay/liverelay/internal/loadtest/link"
)

// Range is [low, high]: an interval, or the bounds of a draw. A single number is both bounds.
type Range [2]float64

// UnmarshalTOML implements unstable.Unmarshaler.
func (r *Range) UnmarshalTOML(text []byte) error {
	if number, ok := decodeValue[float64](text); ok {
		*r = Range{number, number}
		return nil
	}
	if bounds, ok := decodeValue[[]float64](text); ok && len(bounds) == 2 {
		*r = Range(bounds)
		return nil
	}
	return fmt.Errorf("value %s is neither a number nor [low, high]", text)
}

// IsZero reports whether the field was omitted or is 0.
func (r Range) IsZero() bool { return r == Range{} }

// Contains reports whether value is in the closed interval.
func (r Range) Contains(value float64) bool { return r[0] <= value && value <= r[1] }

// Draw returns a log-uniform value, or a uniform one if the lower bound is 0.
func (r Range) Draw(random *rand.Rand) float64 {
	return link.InterpolateLogUniform(r[0], r[1], random.Float64())
}

// DrawMilliseconds draws from a range in milliseconds.
func (r Range) DrawMilliseconds(random *rand.Rand) time.Duration {
	return FromMilliseconds(r.Draw(random))
}

// DrawSeconds draws from a range in seconds.
func (r Range) DrawSeconds(random *rand.Rand) time.Duration { return FromSeconds(r.Draw(random)) }

// FromSeconds converts a field in seconds.
func FromSeconds(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// FromMilliseconds converts a field in milliseconds.
func FromMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

// Strings is a list of strings. A single string is a list of one.
type Strings []string

// UnmarshalTOML implements unstable.Unmarshaler.
func (s *Strings) UnmarshalTOML(text []byte) error {
	if single, ok := decodeValue[string](text); ok {
		*s = Strings{single}
		return nil
	}
	list, ok := decodeValue[[]string](text)
	if !ok {
		return fmt.Errorf("value %s is neither a string nor a list of strings", text)
	}
	*s = list
	return nil
}

// The values of NumberOrName.Name.
const (
	ValueSame     = "same"
	ValueContinue = "continue"
	ValueNew      = "new"
	ValueRandom   = "random"
	// rewindPrefix is followed by the distance to go back from the value that would have come next.
	rewindPrefix = "rewind_"
)

// NumberOrName is the SSRC or first sequence number of a host that reconnects. Omitted means random.
type NumberOrName struct {
	Number *uint32
	Name   string
}

// UnmarshalTOML implements unstable.Unmarshaler.
func (n *NumberOrName) UnmarshalTOML(text []byte) error {
	if number, ok := decodeValue[uint32](text); ok {
		n.Number = &number
		return nil
	}
	name, ok := decodeValue[string](text)
	if !ok {
		return fmt.Errorf("value %s is neither a 32-bit unsigned integer nor a string", text)
	}
	n.Name = name
	return nil
}

// IsKnown reports whether the value is a number, omitted or one of the defined names.
func (n NumberOrName) IsKnown() bool {
	_, isRewind := n.parseRewind()
	return isRewind || slices.Contains([]string{"", ValueSame, ValueContinue, ValueNew, ValueRandom}, n.Name)
}

func (n NumberOrName) parseRewind() (distance uint32, isRewind bool) {
	digits, hasPrefix := strings.CutPrefix(n.Name, rewindPrefix)
	parsed, err := strconv.ParseUint(digits, 10, 32)
	return uint32(parsed), hasPrefix && err == nil
}

// Resolve returns the number, given the value that the previous connection would have used next.
func (n NumberOrName) Resolve(previous uint32, random *rand.Rand) uint32 {
	distance, isRewind := n.parseRewind()
	switch {
	case isRewind:
		return previous - distance
	case n.Number != nil:
		return *n.Number
	case n.Name == ValueSame || n.Name == ValueContinue:
		return previous
	default:
		return random.Uint32()
	}
}

func decodeValue[Value any](text []byte) (Value, bool) {
	var document struct{ Value Value }
	err := toml.Unmarshal(append([]byte("Value = "), text...), &document)
	return document.Value, err == nil
}
