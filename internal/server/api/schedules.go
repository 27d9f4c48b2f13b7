package api

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
	"github.com/quarrytide/tidemark/internal/cluster/meta"
	"github.com/quarrytide/tidemark/internal/server/input"
	"github.com/quarrytide/tidemark/internal/system/timetable"
)

func (s *server) createSchedule(c *call) error {
	var req client.ScheduleRequest
	if err := s.decode(c, &req); err != nil {
		return err
	}
	wanted, err := scheduleOf(req)
	if err != nil {
		return err
	}
	origin := c.origin(wanted.Name, wanted.Tables, wanted.Cron, wanted.TimeZone, wanted.Lease)
	end := s.beginChange(c, "schedule created", "schedule", wanted.Name, "tables", wanted.Tables, "cron", wanted.Cron, "time_zone", wanted.TimeZone)
	schedule, created, err := s.Cluster.CreateSchedule(c.ctx(), origin, wanted)
	if end(created, err) != nil {
		return err
	}
	return c.reply(createdOrOK(created), describeSchedule(schedule))
}

func scheduleOf(req client.ScheduleRequest) (s meta.Schedule, err error) {
	s = meta.Schedule{Name: req.Name, Tables: distinct(req.Tables), Cron: req.Cron, TimeZone: cmp.Or(req.TimeZone, "UTC")}
	if err := input.CheckName("schedule", s.Name); err != nil {
		return s, err
	}
	if len(s.Tables) == 0 {
		return s, base.Errorf(base.BadRequest, `a schedule needs at least one table in "tables"`)
	}
	if _, err := timetable.Parse(s.Cron, s.TimeZone); err != nil {
		return s, err
	}
	s.Lease, err = input.Seconds("lease_s", req.LeaseSeconds, defaultLease)
	return s, err
}

func (s *server) listSchedules(c *call) error {
	if err := s.refresh(c); err != nil {
		return err
	}
	var list []client.Schedule
	for _, schedule := range c.view.Schedules {
		list = append(list, describeSchedule(schedule))
	}
	return replyList(s, c, "schedules", list)
}

// getSchedule leaves out the tables that the caller may not use.
func (s *server) getSchedule(c *call) error {
	name := c.r.PathValue("name")
	if i := slices.IndexFunc(c.view.Schedules, func(s meta.Schedule) bool { return s.Name == name }); i >= 0 {
		d := describeSchedule(c.view.Schedules[i])
		d.Tables = slices.DeleteFunc(slices.Clone(d.Tables), func(table string) bool { return !c.key.MayUse(table) })
		if len(d.Tables) > 0 {
			return c.reply(http.StatusOK, d)
		}
	}
	return base.Errorf(base.NotFound, "there is no schedule %.200q", name)
}

func (s *server) deleteSchedule(c *call) error {
	return s.deleteNamed(c, "schedule deleted", "schedule", c.r.PathValue("name"), s.Cluster.DeleteSchedule)
}

func describeSchedule(s meta.Schedule) client.Schedule {
	d := client.Schedule{Name: s.Name, Tables: s.Tables, Cron: s.Cron, TimeZone: s.TimeZone, LeaseSeconds: s.Lease.Seconds(), ETag: string(s.ETag())}
	if times, err := timetable.Parse(s.Cron, s.TimeZone); err == nil { // only a zone that this release lacks can fail
		d.NextAt = times.Next(s.Last)
	}
	if s.HasFired() {
		d.LastSnapshot = s.SnapshotName(s.Last)
	}
	return d
}
