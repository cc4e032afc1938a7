package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"
)

type method struct {
	name string
	// bypassesStack is true if the method uses neither GSO nor the qdisc.
	bypassesStack bool
	openSender    func(*resources, *link) (sender, error)
}

func newUringMethod(name string, opcode uint8, sendFlags uint16) method {
	return method{name: name, openSender: func(owner *resources, _ *link) (sender, error) {
		return openUringSender(owner, opcode, sendFlags)
	}}
}

var methods = []method{
	{name: "sendmmsg", openSender: func(owner *resources, _ *link) (sender, error) { return openSocketSender(owner) }},
	newUringMethod("uring", opcodeSendmsg, 0),
	newUringMethod("uring-zc", opcodeSendmsgZeroCopy, sendReportUsage),
	newUringMethod("uring-zc-fixed", opcodeSendmsgZeroCopy, sendReportUsage|sendFixedBuffer),
	{name: "af-xdp", bypassesStack: true, openSender: openXDPSender},
}

// A sample is in nanoseconds per datagram.
type sample struct{ processTime, kernelThreadTime, elapsedTime float64 }

// A variant is one method on one link.
type variant struct {
	method method
	link   *link
	sender sender
	// refusal is the system call error with which the kernel refused the method.
	refusal      error
	nextSequence int
	samples      [len(segmentCounts)][]sample
}

// runOnDedicatedThread runs function on a thread that is never reused, because function changes the
// thread's network namespace. It then releases the resources, which deletes the namespaces.
func runOnDedicatedThread(function func(*resources) error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		var owner resources
		err := function(&owner)
		owner.releaseAll()
		result <- err
	}()
	return <-result
}

func runExperiment(roundCount int, sampleDuration time.Duration) (variants []*variant, err error) {
	err = runOnDedicatedThread(func(owner *resources) (err error) {
		if variants, err = createVariants(owner); err != nil {
			return err
		}
		for range roundCount {
			threads := findKernelThreads()
			for index, segmentCount := range segmentCounts {
				for _, v := range variants {
					if v.refusal != nil {
						continue
					}
					result, err := v.measureSample(segmentCount, sampleDuration, threads)
					if err != nil {
						return fmt.Errorf("%s on %s, %d packets per destination: %w", v.method.name, v.link.name, segmentCount, err)
					}
					v.samples[index] = append(v.samples[index], result)
				}
			}
		}
		return nil
	})
	return variants, err
}

func createVariants(owner *resources) (variants []*variant, err error) {
	for _, options := range allLinkOptions {
		l, err := createLink(owner, options)
		if err != nil {
			return nil, fmt.Errorf("create link %s: %w", options.name, err)
		}
		for _, m := range methods {
			// IP input drops a frame for 127.0.0.0/8 that did not come from IP output.
			if m.bypassesStack && (l.isLoopback || l.discardPoint == discardAtQdisc) {
				continue
			}
			v := &variant{method: m, link: l}
			if v.sender, v.refusal = m.openSender(owner, l); v.refusal == nil {
				_, _, v.refusal = v.transferBatch(1)
			}
			if _, isRefusal := errors.AsType[*os.SyscallError](v.refusal); v.refusal != nil && !isRefusal {
				return nil, fmt.Errorf("%s on %s: %w", m.name, l.name, v.refusal)
			}
			variants = append(variants, v)
		}
	}
	return variants, nil
}

// transferBatch writes, sends and verifies one batch, and returns the times of the send alone.
func (v *variant) transferBatch(segmentCount int) (processTime, elapsedTime time.Duration, err error) {
	b := batch{prefix: v.link.prefix, firstSequence: v.nextSequence, segmentCount: segmentCount}
	v.nextSequence += batchSize
	for index := range batchSize {
		b.writePayload(index, v.sender.getPayload(index))
	}
	initialProcessTime, startTime := getProcessTime(), time.Now()
	err = v.sender.sendBatch(b)
	elapsedTime, processTime = time.Since(startTime), getProcessTime()-initialProcessTime
	if err == nil && v.link.discardPoint == discardNever {
		err = v.link.receiver.verifyBatch(b)
	}
	return processTime, elapsedTime, err
}

func (v *variant) measureSample(segmentCount int, duration time.Duration, threads kernelThreads) (sample, error) {
	initialDiscardCount, err := v.link.getDiscardCount()
	if err != nil {
		return sample{}, err
	}
	var totalProcessTime, totalElapsedTime time.Duration
	datagramCount := 0
	threads.readIncrease()
	for startTime := time.Now(); datagramCount == 0 || time.Since(startTime) < duration; datagramCount += batchSize {
		processTime, elapsedTime, err := v.transferBatch(segmentCount)
		if err != nil {
			return sample{}, err
		}
		totalProcessTime += processTime
		totalElapsedTime += elapsedTime
	}
	divisor := float64(datagramCount)
	result := sample{float64(totalProcessTime) / divisor, float64(threads.readIncrease()) / divisor, float64(totalElapsedTime) / divisor}
	datagramsPerSend := segmentCount
	if v.method.bypassesStack {
		datagramsPerSend = 1
	}
	return result, v.link.verifyDiscardCount(initialDiscardCount, datagramCount, datagramsPerSend)
}
