package main

import (
	"fmt"
	"slices"
	"strings"
)

func formatReport(variants []*variant) string {
	return formatCopyCounts(variants) + "\n" +
		formatTable("Elapsed", variants, func(s sample) float64 { return s.elapsedTime }) + "\n" +
		formatTable("Kernel thread CPU", variants, func(s sample) float64 { return s.kernelThreadTime }) + "\n" +
		formatTable("Total CPU", variants, func(s sample) float64 { return s.processTime + s.kernelThreadTime })
}

func formatCopyCounts(variants []*variant) string {
	var lines strings.Builder
	for _, v := range variants {
		if s, isUring := v.sender.(*uringSender); isUring && s.notificationCount > 0 {
			fmt.Fprintf(&lines, "%s on %s: the kernel copied %d of %d sends\n", v.method.name, v.link.name, s.copiedCount, s.notificationCount)
		}
	}
	return lines.String()
}

func formatTable(title string, variants []*variant, getValue func(sample) float64) string {
	var table strings.Builder
	fmt.Fprintf(&table, "%s ns per datagram, median (range), at %v packets per destination\n", title, segmentCounts)
	for index, v := range variants {
		if index == 0 || v.link != variants[index-1].link {
			fmt.Fprintf(&table, "%s:\n", v.link.name)
		}
		if v.refusal != nil {
			fmt.Fprintf(&table, " %-7s\trefused: %v\n", v.method.name, v.refusal)
			continue
		}
		fmt.Fprintf(&table, " %-7s", v.method.name)
		for _, samples := range v.samples {
			var values []float64
			for _, s := range samples {
				values = append(values, getValue(s))
			}
			slices.Sort(values)
			lastIndex := len(values) - 1
			fmt.Fprintf(&table, "\t%.0f (%.0f-%.0f)", (values[lastIndex/2]+values[len(values)/2])/2, values[0], values[lastIndex])
		}
		table.WriteByte('\n')
	}
	return table.String()
}
