package main

import (
	"fmt"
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
