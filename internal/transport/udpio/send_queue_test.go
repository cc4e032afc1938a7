package udpio

import (
	"bytes"
	"reflect"
	"syscall"
	"testing"
)

type fakeSender struct {
	getError  func(message) error
	sentSizes []int
}

func (f *fakeSender) sendBatch(messages []message) (int, error) {
	if f.getError != nil {
		if err := f.getError(messages[0]); err != nil {
			return 0, err
		}
	}
	f.sentSizes = append(f.sentSizes, len(messages[0].data))
	return 1, nil
}

func writeMedia(queue *sendQueue, link uint32, sizes ...int) {
	for _, size := range sizes {
		WriteDatagram(queue, Path{Link: link}, bytes.Repeat([]byte{0x80}, size))
	}
}

func requireSends(t *testing.T, queue *sendQueue, expectedSizes ...int) {
	t.Helper()
	queue.Flush()
	sender := queue.sender.(*fakeSender)
	if !reflect.DeepEqual(sender.sentSizes, expectedSizes) {
		t.Fatalf("sent sizes = %v, expected %v", sender.sentSizes, expectedSizes)
	}
	sender.sentSizes = nil
}

func TestQueueCoalescesOnlyValidSegments(t *testing.T) {
	queue := newSendQueue(&fakeSender{}, &Counters{}, 16, true)
	writeMedia(&queue, 1, 100, 100, 50, 50, 60)
	writeMedia(&queue, 2, 60, 60)
	requireSends(t, &queue, 250, 50, 60, 120)
}

func TestFailedGSOIsResentUnsegmentedAndDisabledOnlyForTheDevice(t *testing.T) {
	for errno, expectedGSO := range map[syscall.Errno]bool{syscall.EIO: false, syscall.EINVAL: true, syscall.EMSGSIZE: true} {
		queue := newSendQueue(&fakeSender{getError: func(m message) error {
			if m.segmentCount > 1 || m.path.Link == 9 {
				return errno
			}
			return nil
		}}, &Counters{}, 16, true)
		writeMedia(&queue, 9, 100, 100)
		requireSends(t, &queue)
		if !queue.useGSO {
			t.Fatalf("%v: one invalid destination disabled GSO", errno)
		}
		writeMedia(&queue, 1, 100, 100, 50)
		requireSends(t, &queue, 100, 100, 50)
		if queue.useGSO != expectedGSO {
			t.Fatalf("%v: useGSO = %v, expected %v", errno, queue.useGSO, expectedGSO)
		}
	}
}

func TestProbedDatagramsAreNotFragmented(t *testing.T) {
	queue := newSendQueue(&fakeSender{getError: func(m message) error {
		if m.segmentCount > 1 {
			return syscall.EMSGSIZE
		}
		return nil
	}}, &Counters{}, 16, true)
	writeMedia(&queue, 1, LargeDatagramSize, LargeDatagramSize, MaxDatagramSize)
	requireSends(t, &queue, MaxDatagramSize)
}

func TestBlockedSocketDropsMediaAndKeepsControl(t *testing.T) {
	sender := &fakeSender{getError: func(message) error { return syscall.EAGAIN }}
	queue := newSendQueue(sender, &Counters{}, 16, true)
	writeMedia(&queue, 1, 100, 100, 100)
	WriteDatagram(&queue, Path{Link: 2}, make([]byte, 20))
	requireSends(t, &queue)
	sender.getError = nil
	writeMedia(&queue, 1, 100)
	requireSends(t, &queue, 20, 100)
	if dropCount := queue.counters.SendDrops.Load(); dropCount != 3 {
		t.Fatalf("drop count = %d, expected 3", dropCount)
	}
}

func FuzzDeframer(f *testing.F) {
	f.Add(AppendFramed(AppendFramed(nil, []byte("first")), []byte("second")))
	f.Add([]byte{0xFF, 0xFF})
	f.Fuzz(func(t *testing.T, stream []byte) {
		var whole, bytewise []byte
		wholeErr := new(Deframer).AddBytes(stream, func(datagram []byte) { whole = AppendFramed(whole, datagram) })
		var deframer Deframer
		var err error
		for index := 0; index < len(stream) && err == nil; index++ {
			err = deframer.AddBytes(stream[index:index+1], func(datagram []byte) { bytewise = AppendFramed(bytewise, datagram) })
		}
		if !bytes.Equal(whole, bytewise) || (wholeErr == nil) != (err == nil) || err == nil && !bytes.Equal(append(whole, deframer.pending...), stream) {
			t.Fatalf("whole input gave %x (%v), single bytes gave %x (%v)", whole, wholeErr, bytewise, err)
		}
	})
}
