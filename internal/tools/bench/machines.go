package bench

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quarrytide/tidemark/internal/tools/latency"
)

// Machine is one node or one worker, and the machine that it runs on. Several may share a machine.
type Machine struct {
	Name     string `json:"name"`
	Role     string `json:"role"` // storage, export, load, partners, or load and partners
	Baseline Use    `json:"baseline"`
	Night    Use    `json:"night"` // until the last export ends
	After    Use    `json:"after"`
}

// Use is the CPU time of one phase.
type Use struct {
	Cores  Number `json:"cores"`        // that the node or the worker kept busy
	Busy   Number `json:"busy_share"`   // of the whole machine's time, from 0 to 1
	Stolen Number `json:"stolen_share"` // likewise
}

// RoleCores is how many cores all nodes or workers of one role kept busy.
type RoleCores struct {
	Count    int    `json:"count"`
	Baseline Number `json:"baseline"`
	Night    Number `json:"night"` // until the last export ends
	After    Number `json:"after"`
}

// measureMachines works out the CPU figures of each node and worker, and their sums by role.
func (r *Report) measureMachines(seen *observed, workers map[int]readings) {
	night := seen.night
	add := func(name, role string, use func(latency.Span) Use) {
		m := Machine{name, role, use(night.Baseline), use(night.Exports), use(night.After)}
		sum := r.Cores[role]
		r.Cores[role] = RoleCores{sum.Count + 1, sum.Baseline + m.Baseline.Cores, sum.Night + m.Night.Cores, sum.After + m.After.Cores}
		r.Machines = append(r.Machines, m)
	}
	r.Cores = map[string]RoleCores{}
	for i, n := range seen.nodes {
		add(fmt.Sprint("node ", n.ID), roleOf(n), func(span latency.Span) Use {
			use := seen.readings[i].use(span)
			from, to := sampleAt(r.Samples, seconds(span.Start)), sampleAt(r.Samples, seconds(span.End))
			use.Cores = (to.nodeCPU[n.ID] - from.nodeCPU[n.ID]) / (to.At - from.At)
			return use
		})
	}
	for _, i := range slices.Sorted(maps.Keys(workers)) {
		add(fmt.Sprint("worker ", i), r.Config.workerRole(i), workers[i].use)
		if m := r.Machines[len(r.Machines)-1]; m.Role == partnerRole {
			r.PartnerLoad = max(r.PartnerLoad, m.Night.Cores/Number(workers[i].nearest(night.Exports.End).Allowed))
		}
	}

	var delivered int64
	for _, c := range r.Copies {
		for _, d := range []*Digest{c.Received, c.Unbroken} {
			if d != nil {
				delivered += d.Bytes
			}
		}
	}
	r.PartnerCPUPerGB = latency.Unknown
	if partners, ok := r.Cores[partnerRole]; ok && delivered > 0 {
		r.PartnerCPUPerGB = partners.Night * seconds(night.Exports.Length()) / (Number(delivered) / 1e9)
	}
}

// steals returns the stolen CPU of the machines that can affect live latency once the exports are over.
func (r *Report) steals() (all []latency.Steal) {
	for _, m := range r.Machines {
		if m.Role != partnerRole && m.Role != exportRole {
			all = append(all, latency.Steal{Machine: m.Name, Baseline: m.Baseline.Stolen, After: m.After.Stolen})
		}
	}
	return all
}

// measureServers works out the figures that come from the cluster's own status.
func (r *Report) measureServers(night latency.Night) {
	if len(r.Samples) == 0 {
		return
	}
	for _, s := range r.Samples {
		r.PeakHeldBytes = max(r.PeakHeldBytes, s.HeldBytes)
		r.PeakHistoryBytes = max(r.PeakHistoryBytes, s.HistoryBytes)
		r.PeakCacheBytes = max(r.PeakCacheBytes, s.CacheBytes)
	}
	warm, nightStart, nightEnd := sampleAt(r.Samples, seconds(night.Baseline.Start)), sampleAt(r.Samples, seconds(night.Exports.Start)), sampleAt(r.Samples, seconds(night.After.Start))
	r.BaselineCores = (nightStart.CPU - warm.CPU) / (nightStart.At - warm.At)
	r.NightCores = (nightEnd.CPU - nightStart.CPU) / (nightEnd.At - nightStart.At)
	switch extraCores := r.NightCores - r.BaselineCores; {
	case len(r.Copies) == 0:
	case extraCores > 0:
		r.CPUPerCopy = extraCores * (nightEnd.At - nightStart.At) / Number(len(r.Copies))
	default: // the live load cost less than in the baseline, as when a node is down or compactions have ended
		r.CPUPerCopy = latency.Unknown
	}
}
