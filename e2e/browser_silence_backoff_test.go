package e2e

import "testing"

// listFactors runs sessions whose origins die after the given seconds, and answer once in 3 s after answerDelayMs.
const silenceBackoffScript = `(async () => {
	const { SilenceBackoff } = await import("/assets/silence-backoff.js");
	window.listFactors = (answerDelayMs, durations) => {
		const backoff = new SilenceBackoff();
		let now = 0;
		return durations.map((seconds, index) => {
			backoff.recordSession(now, index > 0);
			const deathTime = now + 1000 * seconds;
			for (; now + answerDelayMs < deathTime; now += 3000) backoff.recordSilence(now + answerDelayMs, answerDelayMs);
			let factor = 1;
			for (now = deathTime; now - deathTime < 1000 * factor; ) factor = backoff.recordSilence((now += 100), now - deathTime);
			return factor;
		}).join(" ");
	};
})()`

func TestBrowserSilenceTimeoutTellsRepeatedDeathsFromALateNetwork(t *testing.T) {
	t.Parallel()
	page := openPlayerPage(t)
	requireNoError(t, page.Run(silenceBackoffScript))
	for arguments, expected := range map[string]string{
		"100, [6, 13, 6, 10, 40]": "1 1 1 1 1",
		"900, [6, 13, 6, 10, 40]": "1 1 2 4 8",
		"100, [2, 2, 2, 2, 6, 2]": "1 1 2 4 1 1",
	} {
		page.requireValue("listFactors("+arguments+")", expected)
	}
}
