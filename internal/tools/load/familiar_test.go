package load

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"
)

func TestSkippingFamiliarValuesChangesNoProfile(t *testing.T) {
	rng, h, skipped := rand.New(rand.NewPCG(3, 4)), conventions{zone: time.UTC}, 0
	for _, usual := range []string{
		"10", "-1200", "20270131", "1.200", "120.50", "0.010", "123456789012345", "2027-01-31", "2028-02-29 23:59:59",
		"2027-01-31T09:30:00.123456Z", "0101-01-01 00:00:00+01", "9899-12-31T09:30:00.5-05:00",
	} {
		for range 300 {
			quick, full := newProfile(""), newProfile("")
			for range 12 {
				const marks = "0000112399-.,: TZ+e"
				f := field{text: []byte(usual), form: []form{csvText, csvText, jsonString}[rng.IntN(3)]}
				for range rng.IntN(3) {
					f.text[rng.IntN(len(usual))] = marks[rng.IntN(len(marks))]
				}
				if full.familiar.has(f, true) {
					skipped++
				}
				known := full.familiar
				full.familiar = newProfile("").familiar
				quick.add(f, h, false)
				full.add(f, h, false)
				full.familiar = quick.familiar
				if !reflect.DeepEqual(quick, full) {
					t.Fatalf("after %q, the profile is\n%+v, and should be\n%+v", f.text, quick, full)
				}
				full.familiar = known
			}
		}
	}
	if skipped < 10_000 {
		t.Errorf("only %d values were familiar", skipped)
	}
}
