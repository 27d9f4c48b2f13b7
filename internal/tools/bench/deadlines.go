package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// A partner's deadline is deadlineRatio times what its link allows, plus some slack, and faultSlack more across a fault.
	deadlineRatio, faultSlack = 1.3, 10 * time.Second
	// referenceRatio is the compression that a deadline assumes. It is fixed, so that sending more bytes never earns more time.
	referenceRatio = 3
	// disturbedRatio is how much longer a night may take because of a fault.
	disturbedRatio = 1.6
)

// Deadlines says how the partners on one class of link did against their own deadlines.
type Deadlines struct {
	Link        string `json:"link"`
	Partners    int    `json:"partners"`
	Late        int    `json:"late"`
	MedianWait  Number `json:"median_wait_s"`
	LongestWait Number `json:"longest_wait_s"`
	Worst       Wait   `json:"worst"` // the one that used most of its time
}

// Wait is one partner's time from its request until it had all of its tables.
type Wait struct {
	Partner   int    `json:"partner"`
	Took      Number `json:"wait_s"` // infinite if it got no right copy
	Preparing Number `json:"preparing_s"`
	Deadline  Number `json:"deadline_s"`
}

// waits returns those of the scored partners on a class of link.
func (r *Report) waits(link linkClass) (all []Wait) {
	for _, c := range r.Copies { // they are in order of partner
		if c.Slow || r.Config.Partners.linkFor(c.Slice) != link {
			continue
		}
		if len(all) == 0 || all[len(all)-1].Partner != c.Partner {
			all = append(all, Wait{Partner: c.Partner, Deadline: seconds(r.Config.Partners.Slack)})
			if r.metFault(c.Partner) {
				all[len(all)-1].Deadline += seconds(faultSlack)
			}
		}
		w, bytes := &all[len(all)-1], float64(c.Bytes)
		if !c.Plain {
			bytes /= referenceRatio
		}
		w.Deadline += Number(deadlineRatio * bytes / link.rate)
		w.Took, w.Preparing = max(w.Took, c.wait()), max(w.Preparing, c.Created-c.Asked)
	}
	return all
}

// metFault reports whether a fault was planted while a partner waited.
func (r *Report) metFault(partner int) bool {
	return slices.ContainsFunc(r.Copies, func(c Copy) bool {
		return c.Partner == partner && slices.ContainsFunc(r.Faults, func(at Number) bool { return c.Asked <= at && at < c.Done })
	})
}

func (r *Report) gateWaits() {
	if usual := seconds(r.Config.UndisturbedWait); usual > 0 {
		r.gate("disturbed wait", r.LongestWait <= disturbedRatio*usual, "%.2fx the undisturbed night's (limit %vx)", r.LongestWait/usual, disturbedRatio)
	}
	for _, link := range linkClasses {
		waits := r.waits(link)
		if len(waits) == 0 {
			continue
		}
		slices.SortFunc(waits, func(a, b Wait) int { return cmp.Compare(a.Took, b.Took) })
		d := Deadlines{Link: link.name, Partners: len(waits), MedianWait: waits[len(waits)/2].Took, LongestWait: waits[len(waits)-1].Took}
		d.Worst = slices.MaxFunc(waits, func(a, b Wait) int { return cmp.Compare(a.Took/a.Deadline, b.Took/b.Deadline) })
		d.Late = len(slices.DeleteFunc(waits, func(w Wait) bool { return w.Took <= w.Deadline }))
		r.Deadlines = append(r.Deadlines, d)
		r.gate("deadlines: "+d.Link, d.Late == 0, "%d of %d partners in time, median %s; %v", d.Partners-d.Late, d.Partners, inSeconds(d.MedianWait), d.Worst)
	}
}

func (w Wait) String() string {
	return fmt.Sprintf("partner %d took %s of its %s, %s of that preparing", w.Partner, inSeconds(w.Took), inSeconds(w.Deadline), inSeconds(w.Preparing))
}
