// Command timeline prints, for each link of a recorded run, when the viewers of a failed relay resumed and what they noticed.
package main

import (
	"flag"
	"fmt"
	"log"
	"maps"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/experience"
	"github.com/liverelay/liverelay/internal/loadtest/record"
)

// linkSummary holds times since the fault.
type linkSummary struct {
	viewerCount, resumeCount, deadTargetCount    int
	sendTimes, admissionTimes, excessTimes       []time.Duration
	impairmentTimes                              []time.Duration
	delays, noticedDelays, noticedAdmissionTimes []time.Duration
	// disruptedCount viewers notice, and have another disruption at that time.
	disruptedCount int
	causeCounts    map[experience.Cause]int
}

func main() {
	cause := flag.String("cause", "relay_kill", "the kind of fault")
	listsViewers := flag.Bool("list", false, "print each viewer who notices")
	printsDamage := flag.Bool("damage", false, "also print when audio was damaged")
	flag.Parse()
	run, err := record.Read(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	if *printsDamage {
		printAudioDamage(run)
		printBystanderDamage(run)
	}
	summaries := map[string]*linkSummary{}
	var bystanders linkSummary
	for _, fault := range run.Faults {
		if fault.Kind != *cause {
			continue
		}
		for _, viewer := range run.Viewers {
			isHit := func(d record.Disruption) bool { return d.Cause == *cause && !d.Upstream }
			if !slices.ContainsFunc(viewer.Disruptions, isHit) {
				bystanders.addBystander(viewer, fault)
				continue
			}
			link := viewer.Links[0]
			for _, later := range viewer.Links {
				if later.Start <= fault.Start {
					link = later
				}
			}
			name := run.Scenario.Links[link.Link].Name
			if summaries[name] == nil {
				summaries[name] = &linkSummary{causeCounts: map[experience.Cause]int{}}
			}
			if line, hasNoticed := summaries[name].addViewer(viewer, link, fault); hasNoticed && *listsViewers {
				fmt.Println(name, viewer.ID, line)
			}
		}
	}
	fmt.Printf("bystanders %d, notice %d at %v\n", bystanders.viewerCount, len(bystanders.impairmentTimes), listQuantiles(bystanders.impairmentTimes))
	for _, name := range slices.Sorted(maps.Keys(summaries)) {
		s := summaries[name]
		fmt.Printf("%-9s viewers %d, resumes %d (%d at dead relays); p10/50/90/99: sent %v admitted %v beyond RTT %v; notice %d at %v %v\n",
			name, s.viewerCount, s.resumeCount, s.deadTargetCount, listQuantiles(s.sendTimes), listQuantiles(s.admissionTimes),
			listQuantiles(s.excessTimes), len(s.impairmentTimes), listQuantiles(s.impairmentTimes), s.causeCounts)
		fmt.Printf("  delay before the fault %v; who notice: delay %v admitted %v, %d with another disruption\n",
			listQuantiles(s.delays), listQuantiles(s.noticedDelays), listQuantiles(s.noticedAdmissionTimes), s.disruptedCount)
	}
}

// addBystander counts a viewer who has watched for an EventWindow before fault.
func (s *linkSummary) addBystander(viewer *record.Viewer, fault record.Fault) {
	tap := viewer.Taps[len(viewer.Taps)-1]
	if tap.Time > fault.Start-experience.EventWindow || tap.EndTime < fault.Start {
		return
	}
	s.viewerCount++
	window := experience.Interval{Start: fault.Start, End: fault.Start + experience.EventWindow}
	if instant := tap.Experience.FindImpairedInstant(window); instant != experience.Never {
		s.impairmentTimes = append(s.impairmentTimes, instant-fault.Start)
	}
}

// addViewer returns the viewer's attempts and impairments as text.
func (s *linkSummary) addViewer(viewer *record.Viewer, link record.LinkUse, fault record.Fault) (line string, hasNoticed bool) {
	s.viewerCount++
	window := experience.Interval{Start: fault.Start, End: fault.Start + experience.EventWindow}
	tap := viewer.Taps[len(viewer.Taps)-1]
	isSent, isAdmitted := false, false
	for _, attempt := range tap.Attempts {
		if attempt.StartTime < window.Start || attempt.StartTime > window.End {
			continue
		}
		isDead := slices.Contains(fault.Nodes, attempt.Relay)
		if attempt.Kind == record.AttemptRestart && isDead && attempt.Outcome == record.Unanswered {
			continue
		}
		line += fmt.Sprintf(" %c@%d:%d", "JRS"[attempt.Kind], attempt.Relay, (attempt.StartTime - fault.Start).Milliseconds())
		if attempt.Outcome != record.Unanswered {
			line += fmt.Sprintf("-%d(%d)", (attempt.AnswerTime - fault.Start).Milliseconds(), attempt.Status)
		}
		if attempt.Kind != record.AttemptResume {
			continue
		}
		s.resumeCount++
		if isDead {
			s.deadTargetCount++
			line += "(dead)"
		}
		if !isSent {
			isSent, s.sendTimes = true, append(s.sendTimes, attempt.StartTime-fault.Start)
		}
		if !isAdmitted && attempt.Outcome == record.Admitted {
			isAdmitted, s.admissionTimes = true, append(s.admissionTimes, attempt.AnswerTime-fault.Start)
			s.excessTimes = append(s.excessTimes, attempt.AnswerTime-attempt.StartTime-link.RTT)
		}
	}
	for _, impairment := range tap.Experience.Impairments {
		if impairment.Intersect(window).Duration() == 0 {
			continue
		}
		if !hasNoticed {
			hasNoticed, s.impairmentTimes = true, append(s.impairmentTimes, impairment.Start-fault.Start)
			s.causeCounts[impairment.Cause]++
		}
		line += fmt.Sprintf(" %v:%d+%d", impairment.Cause, (impairment.Start - fault.Start).Milliseconds(), impairment.Duration().Milliseconds())
	}
	var delay time.Duration
	for _, delay = range tap.Experience.SampleAppearanceDelays(experience.Interval{Start: fault.Start - time.Second, End: fault.Start}) {
		s.delays = append(s.delays, delay)
	}
	if !hasNoticed {
		return "", false
	}
	s.noticedDelays = append(s.noticedDelays, delay)
	if isAdmitted {
		s.noticedAdmissionTimes = append(s.noticedAdmissionTimes, s.admissionTimes[len(s.admissionTimes)-1])
	}
	for _, other := range viewer.Disruptions {
		if other.Cause != fault.Kind && other.Start < window.End && max(other.Start, other.RecoveryStart) > window.Start-time.Second {
			s.disruptedCount++
			line += fmt.Sprintf(" (%s:%d)", other.Cause, (other.Start - fault.Start).Milliseconds())
			break
		}
	}
	return fmt.Sprintf("show %d age %ds delay %d%s", tap.Show, (fault.Start-tap.Time)/time.Second, delay.Milliseconds(), line), true
}

// listQuantiles returns milliseconds.
func listQuantiles(times []time.Duration) (quantiles []int64) {
	slices.Sort(times)
	for _, percent := range []int{10, 50, 90, 99} {
		if len(times) > 0 {
			quantiles = append(quantiles, times[len(times)*percent/100].Milliseconds())
		}
	}
	return quantiles
}
