package mobile

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/liverelay/liverelay/client"
)

// videoOutput moves frames from the network goroutine to a VideoDecoder, on a goroutine of its own.
type videoOutput struct {
	requestKeyframe func()
	reportError     func(error)
	wakeSignal      chan struct{}

	// decoderMutex is held during every call of the decoder, and is taken before queueMutex.
	decoderMutex sync.Mutex
	session      decoderSession

	// queueMutex is never held during a call of the decoder, so that addFrame does not wait for one.
	queueMutex sync.Mutex
	queue      frameQueue
	isEnabled  bool
}

func newVideoOutput(requestKeyframe func(), reportError func(error)) *videoOutput {
	return &videoOutput{requestKeyframe: requestKeyframe, reportError: reportError, wakeSignal: make(chan struct{}, 1)}
}

// editQueue asks for a keyframe if edit returns false.
func (o *videoOutput) editQueue(edit func(*frameQueue) bool) {
	o.queueMutex.Lock()
	isDecodable := edit(&o.queue)
	o.queueMutex.Unlock()
	if !isDecodable {
		o.requestKeyframe()
	}
	sendSignal(o.wakeSignal)
}

func (o *videoOutput) addFrame(frame client.VideoFrame) {
	frame.Data = bytes.Clone(frame.Data)
	o.editQueue(func(queue *frameQueue) bool { return !o.isEnabled || queue.addFrame(time.Now(), &frame) })
}

// setEnabled drops all frames. A disabled output accepts none, and closes the decoder.
func (o *videoOutput) setEnabled(isEnabled bool) {
	o.editQueue(func(queue *frameQueue) bool {
		*queue, o.isEnabled = frameQueue{}, isEnabled
		return true
	})
}

func (o *videoOutput) setDecoder(decoder VideoDecoder) {
	o.decoderMutex.Lock()
	defer o.decoderMutex.Unlock()
	o.session.closeDecoder()
	o.session.decoder = decoder
	if decoder != nil {
		o.editQueue(func(queue *frameQueue) bool { return queue.restartAtKeyframe(time.Now(), 0) })
	}
}

func (o *videoOutput) run(ctx context.Context) {
	defer o.setDecoder(nil)
	for ctx.Err() == nil {
		isBusy, err := o.stepDecoder()
		if err != nil {
			o.reportError(err)
		} else if !isBusy {
			select {
			case <-ctx.Done():
			case <-o.wakeSignal:
			}
		}
	}
}

// stepDecoder offers the decoder one frame and takes at most one picture. It returns false if there was no work.
func (o *videoOutput) stepDecoder() (isBusy bool, err error) {
	o.decoderMutex.Lock()
	defer o.decoderMutex.Unlock()
	o.queueMutex.Lock()
	frame, isEnabled := o.queue.getNextFrame(), o.isEnabled
	o.queueMutex.Unlock()
	if !isEnabled {
		o.session.closeDecoder()
	}
	if o.session.decoder == nil || frame == nil && !o.session.expectsPicture() {
		return false, nil
	}
	isTaken, err := o.session.exchangeFrame(frame)
	if err != nil {
		o.session.closeDecoder()
	}
	if isTaken || err != nil {
		o.editQueue(func(queue *frameQueue) bool {
			if frame != nil {
				queue.markTaken(frame)
			}
			// The GOP may be the cause of the error, so it is not repeated.
			return err == nil || queue.restartAtKeyframe(time.Now(), queue.nextIndex)
		})
	}
	return true, err
}
