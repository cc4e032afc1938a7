package bridge

import (
	"fmt"
	"strings"
)

// This file converts HDR and wide gamuts to BT.709 with a 3D lookup table, which ffmpeg computes when it starts.
// It needs neither a file nor libzimg. See journal/ingest-pictures.md.

const (
	// colorTableLevel gives a table of level² points for each of R, G and B.
	colorTableLevel = 6
	// referenceWhiteNits is the luminance of a white object in HDR (BT.2408). Highlights above peakNits are clipped.
	referenceWhiteNits, peakNits = 203, 1000
	// toneKnee is the share of the reference white up to which HDR keeps its luminance. The rest holds all highlights.
	toneKnee = 0.75

	// These curves are expressions of V (BT.2100, tables 4 and 5). Browsers and phones show SDR with the curve of sRGB.
	sRGBToLinear = "if(lte(V,0.04045),V/12.92,pow((V+0.055)/1.055,2.4))"
	linearToSRGB = "if(lte(V,0.0031308),12.92*V,1.055*pow(V,1/2.4)-0.055)"
	hlgToLinear  = "if(lte(V,0.5),V*V/3,(exp((V-0.55991073)/0.17883277)+0.28466892)/12)"
	linearToHLG  = "if(lte(V,1/12),sqrt(3*V),0.17883277*log(12*V-0.28466892)+0.55991073)"
	pqToNits     = "10000*pow(max(pow(V,32/2523)-0.8359375,0)/(18.8515625-18.6875*pow(V,32/2523)),16384/2610)"
)

// gamutMatrices convert linear RGB to that of BT.709. The primaries of BT.601 are absent on purpose: they differ little,
// and devices state them for pictures in sRGB.
var gamutMatrices = map[uint8][3][3]float64{
	primariesBT2020:    {{1.6605, -0.5876, -0.0728}, {-0.1246, 1.1329, -0.0083}, {-0.0182, -0.1006, 1.1187}},
	primariesDCIP3:     {{1.1575, -0.1550, -0.0025}, {-0.0415, 1.0456, -0.0041}, {-0.0181, -0.0786, 1.0967}},
	primariesDisplayP3: {{1.2249, -0.2249, 0}, {-0.0421, 1.0421, 0}, {-0.0196, -0.0786, 1.0982}},
}

func (f pictureFormat) isHDR() bool { return f.transfer == transferPQ || f.transfer == transferHLG }

func (f pictureFormat) needsColorTable() bool {
	_, isWide := gamutMatrices[f.primaries]
	return isWide || f.isHDR()
}

// applyCurve returns an expression that uses variable 7.
func applyCurve(curve, value string) string {
	return "(st(7," + value + ");" + strings.ReplaceAll(curve, "V", "ld(7)") + ")"
}

// buildColorTableFilters converts to RGB with the primaries of BT.709.
func (f pictureFormat) buildColorTableFilters() string {
	filters := ",format=gbrp16"
	if f.transfer == transferPQ {
		// PQ is too steep for the table's interpolation, so each component first gets the curve of HLG.
		curve := "65535*" + applyCurve(linearToHLG, fmt.Sprintf("min(%s/%d,1)", applyCurve(pqToNits, "val/65535"), peakNits))
		filters += fmt.Sprintf(",lutrgb='%s':'%[1]s':'%[1]s'", curve)
	}
	// In the planar formats, which alone are fast enough, haldclut rotates the three components of its result. Two more
	// passes through it, which only the table makes, undo that. They also do no harm in an ffmpeg without that bug.
	return filters + fmt.Sprintf("[picture];haldclutsrc=%d:r=1:d=1,format=rgb48,format=gbrp16,split=3[identity1][identity2],%s[table0];"+
		"[table0][identity1]haldclut[table1];[table1][identity2]haldclut[table2];[picture][table2]haldclut", colorTableLevel, f.buildTableFilter())
}

// buildTableFilter holds linear RGB in the variables 0 to 2, and that of BT.709 in 3 to 5, with 1 for the reference white.
func (f pictureFormat) buildTableFilter() string {
	toLinear, gain, toneFactor := sRGBToLinear, "1", "1"
	if f.isHDR() {
		toLinear, gain = hlgToLinear, fmt.Sprintf("%d/%d", peakNits, referenceWhiteNits)
		// One factor for all components, from the largest, keeps the hue.
		toneFactor = applyCurve(fmt.Sprintf("if(gt(V,%g),(1-%[2]g*%[2]g/(V-%[1]g+%[2]g))/V,1)", toneKnee, 1-toneKnee), "max(ld(3),max(ld(4),ld(5)))")
	}
	if f.transfer == transferHLG {
		gain += "*pow(0.2627*ld(0)+0.678*ld(1)+0.0593*ld(2),0.2)" // The system gamma of a display with peakNits.
	}
	gamut, isWide := gamutMatrices[f.primaries]
	if !isWide {
		gamut = [3][3]float64{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}
	}
	var steps string
	for index, component := range "rgb" {
		steps += fmt.Sprintf("st(%d,%s);", index, applyCurve(toLinear, string(component)+"(X,Y)/65535"))
	}
	steps += "st(6," + gain + ");"
	for index, row := range gamut {
		steps += fmt.Sprintf("st(%d,ld(6)*(%g*ld(0)%+g*ld(1)%+g*ld(2)));", 3+index, row[0], row[1], row[2])
	}
	filter := "geq=interpolation=nearest"
	for index, component := range "rgb" {
		filter += fmt.Sprintf(":%c='%s65535*%s'", component, steps, applyCurve(linearToSRGB, fmt.Sprintf("clip(ld(%d)*%s,0,1)", 3+index, toneFactor)))
	}
	return filter
}
