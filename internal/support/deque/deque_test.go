package deque

import (
	"math/rand/v2"
	"testing"
)

func TestDequeMatchesSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var queue Deque[int]
	var expected []int
	for value := range 3000 {
		if len(expected) > 0 && random.IntN(9) < 4 {
			if actual := queue.PopFront(); actual != expected[0] {
				t.Fatalf("PopFront() = %d, expected %d", actual, expected[0])
			}
			expected = expected[1:]
		} else {
			queue.PushBack(value)
			expected = append(expected, value)
		}
		if queue.Len() != len(expected) {
			t.Fatalf("Len() = %d, expected %d", queue.Len(), len(expected))
		}
		for index, element := range expected {
			if *queue.At(index) != element {
				t.Fatalf("At(%d) = %d, expected %d", index, *queue.At(index), element)
			}
		}
	}
}
