package addressproof

import (
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth/authtest"
)

var (
	startTime    = time.Unix(1_800_000_000, 0)
	firstAddress = netip.MustParseAddr("192.0.2.1")
	otherAddress = netip.MustParseAddr("192.0.2.2")
)

func TestProofNamesOneNetworkForItsLifetime(t *testing.T) {
	keyring := authtest.New(t).Keyring
	for _, test := range []struct {
		issued, source string
		age            time.Duration
		expected       Result
	}{
		{"192.0.2.1", "192.0.2.1", Lifetime, ResultMatch},
		{"192.0.2.1", "::ffff:192.0.2.1", -maxClockSkew, ResultMatch},
		{"192.0.2.1", "192.0.2.2", 0, ResultMismatch},
		{"::ffff:192.0.2.1", "::ffff:192.0.2.2", 0, ResultMismatch},
		{"2001:db8:0:1::1", "2001:db8:0:1:ffff::2", 0, ResultMatch},
		{"2001:db8:0:1::1", "2001:db8:0:2::1", 0, ResultMismatch},
		{"192.0.2.1", "192.0.2.1", Lifetime + time.Second, ResultExpired},
		{"192.0.2.1", "192.0.2.1", -maxClockSkew - time.Second, ResultExpired},
	} {
		proof := Issue(keyring, netip.MustParseAddr(test.issued), startTime)
		result := Verify(keyring, proof, netip.MustParseAddr(test.source), startTime.Add(test.age))
		if result != test.expected {
			t.Errorf("%+v: result = %s", test, result)
		}
	}
}

func TestDamagedOrForeignProofDoesNotMatch(t *testing.T) {
	deployment := authtest.New(t)
	proof := Issue(deployment.Keyring, firstAddress, startTime)
	if result := Verify(deployment.GetKeyring("other"), proof, firstAddress, startTime); result != ResultMismatch {
		t.Errorf("result in another region = %s, expected a mismatch", result)
	}
	for bit := range Size * 8 {
		damaged := proof
		damaged[bit/8] ^= 1 << (bit % 8)
		if Verify(deployment.Keyring, damaged, firstAddress, startTime) == ResultMatch {
			t.Errorf("the proof matches with bit %d flipped", bit)
		}
	}
}

func requestAllCredits(ledger *Ledger, now time.Time, source netip.Addr) (creditCount int) {
	for creditCount <= maxCredits && ledger.GrantCredit(now, source) != nil {
		creditCount++
	}
	return creditCount
}

func TestSpoofedSourceGetsTwoCreditsAMinute(t *testing.T) {
	var ledger Ledger
	var creditTimes []time.Duration
	for elapsed := time.Duration(0); elapsed < 10*time.Minute; elapsed += 100 * time.Millisecond {
		if ledger.GrantCredit(startTime.Add(elapsed), firstAddress) != nil {
			creditTimes = append(creditTimes, elapsed)
		}
	}
	if len(creditTimes) < 18 {
		t.Fatalf("credit times = %v, expected the penalties to end", creditTimes)
	}
	for index := 2; index < len(creditTimes); index++ {
		if creditTimes[index]-creditTimes[index-2] < time.Minute {
			t.Fatalf("credit times = %v, expected at most 2 in any minute", creditTimes)
		}
	}
}

func TestEachValidationAllowsOneMoreUnvalidatedCredit(t *testing.T) {
	var ledger Ledger
	for _, step := range []struct {
		elapsed                        time.Duration
		validationCount, expectedCount int
	}{
		{0, 18, 20}, {time.Second, 3, 3}, {10 * time.Second, 0, 0}, {20 * time.Second, 1, 1}, {30 * time.Second, 8, 8},
		{time.Minute, 0, 0}, {2 * time.Minute, 0, 2},
	} {
		now := startTime.Add(step.elapsed)
		for range step.validationCount {
			ledger.RecordValidation(now, firstAddress, ledger.GrantCredit(now, firstAddress))
		}
		if count := requestAllCredits(&ledger, now, firstAddress); count != step.expectedCount {
			t.Errorf("%d credits after %v, expected %d", count, step.elapsed, step.expectedCount)
		}
	}
}

func TestAbandonedJoinsCostABusyAddressNoCredit(t *testing.T) {
	var ledger Ledger
	for index := range 600 {
		now := startTime.Add(time.Duration(index) * time.Second / 2)
		credit := ledger.GrantCredit(now, firstAddress)
		if credit == nil {
			t.Fatalf("join %d got no credit", index)
		}
		if isAbandoned := index%40 >= 32; !isAbandoned {
			ledger.RecordValidation(now, firstAddress, credit)
		}
	}
}

func TestValidationFromAnotherNetworkSettlesNoCredit(t *testing.T) {
	var ledger Ledger
	ledger.RecordValidation(startTime, otherAddress, ledger.GrantCredit(startTime, firstAddress))
	if _, unvalidatedCount := ledger.CountCredits(startTime.Add(CreditTimeout)); unvalidatedCount != 1 {
		t.Errorf("unvalidatedCount = %d, expected 1", unvalidatedCount)
	}
}

func TestLedgerBoundsItsCreditsAndForgetsIdleNetworks(t *testing.T) {
	var ledger Ledger
	for range 2 * maxCreditsPerNetwork {
		ledger.RecordValidation(startTime, firstAddress, nil)
	}
	total := requestAllCredits(&ledger, startTime, firstAddress)
	if total != maxCreditsPerNetwork {
		t.Errorf("one network has %d credits, expected %d", total, maxCreditsPerNetwork)
	}
	source := netip.MustParseAddr("10.0.0.0")
	for range maxNetworks + 1 {
		source = source.Next()
		total += requestAllCredits(&ledger, startTime, source)
	}
	if total != maxCredits || len(ledger.accounts) != maxNetworks {
		t.Errorf("%d credits and %d accounts, expected %d and %d", total, len(ledger.accounts), maxCredits, maxNetworks)
	}
	outstandingCount, _ := ledger.CountCredits(startTime.Add(time.Hour))
	if outstandingCount+len(ledger.accounts) != 0 {
		t.Errorf("%d credits and %d accounts after an hour, expected none", outstandingCount, len(ledger.accounts))
	}
}
