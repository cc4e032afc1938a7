package logwriter

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestBlockedOutputLosesOnlyCountedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineSize, lineCount = 1024, 2 * maxBufferSize / 1024
		reader, output := io.Pipe()
		droppedCounts := make(chan int, 1)
		writer := Start(output, func(count int) { droppedCounts <- count })
		for range lineCount {
			_, _ = writer.Write(make([]byte, lineSize))
			synctest.Wait()
		}
		go func() {
			time.Sleep(time.Second)
			_, _ = writer.Write([]byte("last"))
			writer.Close()
			output.Close()
		}()
		text, _ := io.ReadAll(reader)
		if expected := (lineCount-<-droppedCounts)*lineSize + len("last"); len(text) != expected {
			t.Errorf("the output has %d bytes, expected %d", len(text), expected)
		}
	})
}
