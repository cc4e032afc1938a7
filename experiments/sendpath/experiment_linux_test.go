package main

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// requireSuccess skips the test if the kernel permits no namespace or lacks a link type.
func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if errors.Is(err, os.ErrPermission) || errors.Is(err, unix.EOPNOTSUPP) {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryVariantDeliversItsDatagrams(t *testing.T) {
	variants, err := runExperiment(1, time.Millisecond)
	requireSuccess(t, err)
	for _, v := range variants {
		if v.refusal != nil && v.method.name != "sendmmsg" {
			t.Logf("%s on %s was refused: %v", v.method.name, v.link.name, v.refusal)
			continue
		}
		for _, samples := range v.samples {
			if len(samples) != 1 || samples[0].processTime <= 0 {
				t.Errorf("%s on %s has samples %v, expected one with a positive processTime", v.method.name, v.link.name, samples)
			}
		}
	}
}

func TestVerificationDetectsFaults(t *testing.T) {
	loopback := linkOptions{isLoopback: true}
	for _, test := range []struct {
		expectedError string
		options       linkOptions
		injectFault   func(*link, sender, batch) error
	}{
		{"datagram 0 was not received", loopback, func(l *link, _ sender, b batch) error {
			l.receiver.timeout = time.Millisecond
			return l.receiver.verifyBatch(b)
		}},
		{"datagram 9 has an unexpected payload", loopback, func(l *link, s sender, b batch) error {
			s.getPayload(9)[datagramSize-1] ^= 1
			return errors.Join(s.sendBatch(b), l.receiver.verifyBatch(b))
		}},
		{"datagram 7 has destination", loopback, func(l *link, s sender, b batch) error {
			return errors.Join(s.sendBatch(batch{prefix: b.prefix, segmentCount: 14}), l.receiver.verifyBatch(b))
		}},
		{"packets, expected 64", linkOptions{discardPoint: discardAtPeer}, func(l *link, s sender, b batch) error {
			return errors.Join(s.sendBatch(b), l.verifyDiscardCount(0, 2*batchSize, b.segmentCount))
		}},
	} {
		var verificationError error
		requireSuccess(t, runOnDedicatedThread(func(owner *resources) error {
			l, err := createLink(owner, test.options)
			if err != nil {
				return err
			}
			s, err := openSocketSender(owner)
			if err != nil {
				return err
			}
			b := batch{prefix: l.prefix, segmentCount: 7}
			for index := range batchSize {
				b.writePayload(index, s.getPayload(index))
			}
			verificationError = test.injectFault(l, s, b)
			return nil
		}))
		if verificationError == nil || !strings.Contains(verificationError.Error(), test.expectedError) {
			t.Errorf("verification returned %v, expected %q", verificationError, test.expectedError)
		}
	}
}

func TestReportShowsMedianRangeAndRefusal(t *testing.T) {
	measured := &variant{link: &link{}}
	for index := range measured.samples {
		measured.samples[index] = []sample{{processTime: 90}, {processTime: 10}, {processTime: 15, kernelThreadTime: 5}}
	}
	report := formatReport([]*variant{measured, {link: measured.link, refusal: unix.ENOSYS}})
	for _, expected := range []string{"20 (10-90)", "refused: function not implemented"} {
		if !strings.Contains(report, expected) {
			t.Errorf("report does not contain %q:\n%s", expected, report)
		}
	}
}
