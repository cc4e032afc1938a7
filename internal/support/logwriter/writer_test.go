package logwriter

import (
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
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

// slowOutput counts the lines whose write has finished.
type slowOutput struct {
	delay     time.Duration
	lineCount atomic.Int64
}

func (o *slowOutput) Write(lines []byte) (int, error) {
	time.Sleep(o.delay)
	o.lineCount.Add(int64(strings.Count(string(lines), "\n")))
	return len(lines), nil
}

func startLogger(t *testing.T, output io.Writer) *slog.Logger {
	writer := Start(output, func(count int) { t.Errorf("%d lines were dropped", count) })
	t.Cleanup(writer.Close)
	return slog.New(FlushingHandler{slog.NewTextHandler(writer, nil), writer}).With("node", "a").WithGroup("group")
}

func TestLinesAreWrittenBeforeTheCallerCanCrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &slowOutput{delay: 10 * time.Microsecond}
		logger := startLogger(t, output)
		for index := range int64(100) {
			startTime := time.Now()
			if logger.InfoContext(WithoutFlush(t.Context()), "frequent"); time.Since(startTime) > 0 {
				t.Fatalf("a record WithoutFlush waited for %v", time.Since(startTime))
			}
			logger.Info("rare")
			if count, expected := output.lineCount.Load(), 2*(index+1); count != expected {
				t.Fatalf("%d lines are written when the logger returns, expected %d", count, expected)
			}
		}
	})
}

func TestSlowOutputDelaysCallerOnlyByFlushBudget(t *testing.T) {
	for _, delay := range []time.Duration{flushBudget / 3, 4 * flushBudget} {
		synctest.Test(t, func(t *testing.T) {
			logger := startLogger(t, &slowOutput{delay: delay})
			for range 2 {
				startTime := time.Now()
				for range 100 {
					logger.Warn("line")
				}
				if elapsed := time.Since(startTime); elapsed != flushBudget {
					t.Errorf("writes of %v delayed the caller by %v, expected %v", delay, elapsed, flushBudget)
				}
				time.Sleep(flushBudgetInterval)
			}
		})
	}
}
