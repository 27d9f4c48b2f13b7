package client

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

// raceThrough fetches pieces of 1 MB one after another, each as the race says. It returns their time as a share of a whole copy's, and the share that was compared.
func raceThrough(pieces int, linkRate float64, comparingRate func(piece int) float64) (timeShare, compared float64) {
	const wholeBytes, textBytes = 1e6, 6e6
	r := newRace(int64(pieces) * textBytes)
	for i := range pieces {
		if !r.favoursComparing(linkRate, 0) {
			time.Sleep(time.Duration(wholeBytes / linkRate * 1e9))
			continue
		}
		r.begin(time.Now(), textBytes, wholeBytes)
		time.Sleep(time.Duration(wholeBytes / comparingRate(i) * 1e9))
		r.end(true, wholeBytes)
		compared++
	}
	return time.Since(r.began).Seconds() * linkRate / wholeBytes / float64(pieces), compared / float64(pieces)
}

func TestComparingIsNeverMuchSlowerThanAWholeCopyAndGoesOnWhereItIsQuicker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, pieces := range []int{200, 20_000} {
			for _, linkRate := range []float64{1e6, 6e6, 25e6, 59e6, 125e6, 1250e6} {
				for _, comparingRate := range []float64{2e6, 10e6, 30e6, 100e6} {
					timeShare, compared := raceThrough(pieces, linkRate, func(int) float64 { return comparingRate })
					if timeShare > 1.45 || linkRate < min(comparingRate, assumedComparing) && compared < 1 {
						t.Errorf("%d pieces, a link of %g and comparing at %g: %.2f of the time, with %.2f compared", pieces, linkRate, comparingRate, timeShare, compared)
					}
				}
			}
		}
	})
}

func TestComparingOutlastsASlowStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busyAtFirst := func(piece int) float64 { return map[bool]float64{true: 2e6, false: 100e6}[piece < 1000] }
		if timeShare, compared := raceThrough(20_000, 25e6, busyAtFirst); timeShare > 0.5 || compared < 0.9 {
			t.Errorf("it took %.2f of the time, with %.2f compared", timeShare, compared)
		}
	})
}

func TestNothingIsComparedWithinADataCentreBeforeTheLinkIsKnown(t *testing.T) {
	if newRace(1<<40).favoursComparing(math.Inf(1), 0) {
		t.Error("it began to compare")
	}
}
