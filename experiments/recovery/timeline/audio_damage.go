package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// printAudioDamage prints the share of audio_damage_ms_per_min that falls into each period of 5 s.
func printAudioDamage(run *record.Run) {
	const period = 5 * time.Second
	totals := make([]experience.Totals, run.EndTime/period)
	var watchedTime time.Duration
	for index := range totals {
		window := experience.Interval{Start: time.Duration(index) * period, End: time.Duration(index+1) * period}
		for _, viewer := range run.Viewers {
			for _, tap := range viewer.Taps {
				totals[index].AddResult(&tap.Experience, window, viewer.OfflinePeriods)
			}
		}
		watchedTime += totals[index].Watched
	}
	fmt.Print("audio damage in ms/min, by period:")
	for index, total := range totals {
		fmt.Printf(" %v %.2f,", time.Duration(index)*period, float64(total.AudioDamage.Milliseconds())/watchedTime.Minutes())
	}
	fmt.Println()
}

// printBystanderDamage prints the audio damage of the cohort "bystander", and the viewers who have most of it.
func printBystanderDamage(run *record.Run) {
	type damage struct {
		amount      time.Duration
		description string
	}
	var damages []damage
	var sum experience.Totals
	for _, viewer := range run.Viewers {
		if !viewer.Initial || slices.ContainsFunc(viewer.Disruptions, func(d record.Disruption) bool { return !d.Upstream }) {
			continue
		}
		var own experience.Totals
		result, window := &viewer.Taps[0].Experience, experience.Interval{End: run.EndTime}
		own.AddResult(result, window, nil)
		sum.AddResult(result, window, nil)
		if own.AudioDamage > 0 {
			worst := slices.MaxFunc(result.AudioDamage, func(a, b experience.Loss) int { return cmp.Compare(a.Amount, b.Amount) })
			name := run.Scenario.Links[viewer.Links[0].Link].Name
			damages = append(damages, damage{own.AudioDamage, fmt.Sprintf("%s %d ms at %.0f s", name, own.AudioDamage.Milliseconds(), worst.Start.Seconds())})
		}
	}
	slices.SortFunc(damages, func(a, b damage) int { return cmp.Compare(b.amount, a.amount) })
	fmt.Printf("bystanders: %d ms in %.0f minutes, of %d viewers:", sum.AudioDamage.Milliseconds(), sum.Watched.Minutes(), len(damages))
	for _, worst := range damages[:min(len(damages), 12)] {
		fmt.Printf(" %s,", worst.description)
	}
	fmt.Println()
}
