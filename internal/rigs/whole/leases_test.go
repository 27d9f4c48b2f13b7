package whole

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quarrytide/tidemark/client"
	"github.com/quarrytide/tidemark/internal/base"
)

// addCounter makes a table of one row that the rig's clients leave alone.
func (c *Cluster) addCounter(name string) {
	c.Must(func(m *Machine) error {
		return m.Change(http.MethodPost, "/v1/tables", `{"name":"`+name+`","primary_key":["id"],"columns":[{"name":"id","type":"int64"},{"name":"n","type":"int64"}]}`, nil)
	})
	c.Must(func(m *Machine) error {
		return m.Change(http.MethodPost, "/v1/txn", `{"ops":[{"op":"put","table":"`+name+`","row":{"id":1,"n":0}}]}`, nil)
	})
}

// lease returns the path of a new export's file.
func (c *Cluster) lease(length time.Duration) string {
	var e client.Export
	c.Must(func(m *Machine) error {
		return m.Call(http.MethodPost, "/v1/exports", fmt.Sprintf(`{"table":"counter","lease_s":%.0f}`, length.Seconds()), &e)
	})
	_, rest, _ := strings.Cut(e.URL, "/download/")
	return "/download/" + rest
}

// wantLease fails unless each node's first answer about an export, once it serves, has some text, or is its file if the text is empty.
func (c *Cluster) wantLease(path, want string) {
	for _, m := range c.Storage {
		Await(HealTime, func() bool { return m.Call(http.MethodGet, "/healthz", "", nil) == nil })
		if err := m.Call(http.MethodGet, path, "", nil); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			c.Fatalf("the export gives %v, want %q", err, want)
		}
	}
}

func (c *Cluster) release(path string) {
	c.Must(func(m *Machine) error { return m.Call(http.MethodDelete, path, "", nil) })
}

const served, ended, unsure = "", ": 410 ", ": 503 "

// cutPower has some machines lose their power for a while.
func cutPower(length time.Duration, machines ...*Machine) {
	for _, m := range machines {
		m.PowerOff()
	}
	time.Sleep(length)
	for _, m := range machines {
		m.Start()
	}
}

func TestOneWrongClockNeitherEndsNorRevivesALease(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		for i, skew := range []time.Duration{24 * time.Hour, -30 * time.Second, -24 * time.Hour} {
			c.Storage[i].SetSkew(skew)
			short, long := c.lease(20*time.Second), c.lease(time.Hour)
			cutPower(25*time.Second, c.Storage...)
			c.wantLease(short, ended)
			c.wantLease(long, served)
			var e client.Export
			c.Must(func(m *Machine) error {
				return m.Call(http.MethodGet, "/v1/exports/"+strings.Split(long, "/")[2], "", &e)
			})
			if e.LeaseLeftSeconds < 3500 || e.LeaseLeftSeconds > 3576 {
				c.Fatalf("with a clock that is %v out, an hour's lease has %v s left after an outage of 25 s", skew, e.LeaseLeftSeconds)
			}
			c.release(long)
			c.Storage[i].SetSkew(0)
		}
	})
}

// While one node of three is down, a wrong clock is one of only two. A new meta leader has never heard the third.
func TestALeaseThatWasGrantedUnderOneWrongClockOfTwoOutlastsAnOutage(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		for _, skew := range []time.Duration{-6 * time.Hour, 6 * time.Hour} {
			away := c.Oracle()
			wrong := Without(c.Storage, away)[0]
			wrong.SetSkew(skew)
			away.PowerOff()
			c.MustServe(failoverTime)
			short, long := c.lease(20*time.Second), c.lease(time.Hour)
			cutPower(25*time.Second, c.Storage...)
			c.wantLease(long, served)
			c.wantLease(short, ended)
			c.release(long)
			c.release(short)
			wrong.SetSkew(0)
			c.AwaitWhole()
		}
	})
}

func TestALeaseIsNeitherServedNorEndedWhileMostClocksAreWrongInDifferentWays(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		path := c.lease(time.Hour)
		c.Storage[0].SetSkew(24 * time.Hour)
		c.Storage[1].SetSkew(-24 * time.Hour)
		cutPower(time.Second, c.Storage...)
		c.wantLease(path, unsure)
		c.Storage[0].SetSkew(0)
		time.Sleep(time.Second)
		c.wantLease(path, served)
		c.release(path)
		c.Storage[1].SetSkew(0)
	})
}

func TestALeaseKeepsItsLengthWhenAClockIsSetRightInASecondOutage(t *testing.T) {
	const outage, length = 30 * time.Second, 50 * time.Second
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		c.Storage[0].SetSkew(-outage)
		cutPower(outage, c.Storage...)
		path, granted := c.lease(length), time.Now()
		c.Storage[0].SetSkew(0)
		cutPower(5*time.Second, c.Storage...)
		time.Sleep(time.Until(granted.Add(length - 3*time.Second)))
		c.wantLease(path, served)
		time.Sleep(5 * time.Second)
		c.wantLease(path, ended)
	})
}

func TestALoneNodesClockThatIsBehindRevivesNoLease(t *testing.T) {
	Run(t, Options{Storage: 1}, func(c *Cluster) {
		c.addCounter("counter")
		m, path := c.Storage[0], c.lease(20*time.Second)
		m.Kill()
		time.Sleep(25 * time.Second)
		m.SetSkew(-25 * time.Second) // its machine has counted all the same
		m.Start()
		c.wantLease(path, ended)

		m.SetSkew(0)
		time.Sleep(time.Second)
		path = c.lease(time.Hour)
		m.SetSkew(-24 * time.Hour)
		cutPower(time.Second, m)
		c.wantLease(path, unsure)
		c.release(path)
		m.SetSkew(0)
	})
}

// hideOutage has some machines lose their power for a while, and their wall clocks lose that time.
func hideOutage(length time.Duration, machines ...*Machine) {
	for _, m := range machines {
		m.PowerOff()
		m.clocks.change(func() { m.clocks.skew -= length })
	}
	cutPower(length, machines...)
}

func (c *Cluster) wantLeaseToEndAt(path string, end time.Time) {
	time.Sleep(time.Until(end.Add(-2 * time.Second)))
	c.wantLease(path, served)
	time.Sleep(time.Until(end.Add(2 * time.Second)))
	c.wantLease(path, ended)
}

// The third voter has run throughout, so its count shows that the lease has run out. The power fails the moment that the lease is granted.
func TestAVoterThatKeptRunningShowsAnOutageThatTwoWrongClocksHide(t *testing.T) {
	const outage = 25 * time.Second
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		path, wrong := c.lease(20*time.Second), c.Storage[:2]
		for _, m := range wrong {
			m.SetSkew(-outage)
		}
		cutPower(outage, wrong...)
		c.wantLease(path, ended)
	})
}

func TestAVoterThatIsHeardLateShowsTwoHiddenOutagesAndShortensNoLaterLease(t *testing.T) {
	const outage, length = 12 * time.Second, 55 * time.Second
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.Clients.Rest(true)
		c.addCounter("counter")
		pair, third := c.Storage[:2], c.Storage[2]
		short, long, longEnd := c.lease(30*time.Second), c.lease(length), time.Now().Add(length)
		time.Sleep(time.Second)
		c.Isolate(third)
		for range 2 {
			for _, m := range pair {
				m.Suspend()
			}
			time.Sleep(outage)
			for _, m := range pair {
				m.Resume()
			}
			time.Sleep(4 * time.Second)
		}
		later, laterEnd := c.lease(30*time.Second), time.Now().Add(30*time.Second)
		c.Must(func(m *Machine) error { return m.Call(http.MethodGet, short, "", nil) }) // the pair cannot know better
		c.Heal()
		Await(HealTime, func() bool { return third.Call(http.MethodGet, "/healthz", "", nil) == nil })
		c.wantLease(short, ended)
		c.wantLeaseToEndAt(long, longEnd)
		c.wantLeaseToEndAt(later, laterEnd)
		c.Clients.Rest(false)
	})
}

func TestHiddenOutagesAddUpThoughNoVoterRanThroughBoth(t *testing.T) {
	const length = 50 * time.Second
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		path, end := c.lease(length), time.Now().Add(length)
		for _, pair := range [][]*Machine{c.Storage[:2], c.Storage[1:]} {
			hideOutage(10*time.Second, pair...)
			c.wantLease(path, served)
		}
		c.wantLeaseToEndAt(path, end)
	})
}

func TestAnExportNodeShowsAnOutageThatEveryVotersClockHides(t *testing.T) {
	Run(t, Options{Storage: 3, Export: 1}, func(c *Cluster) {
		c.addCounter("counter")
		path := c.lease(20 * time.Second)
		time.Sleep(time.Second)
		hideOutage(25*time.Second, c.Storage...)
		Await(HealTime, func() bool { return c.Export[0].Call(http.MethodGet, "/healthz", "", nil) == nil })
		c.wantLease(path, ended)
	})
}

func TestAVoterWhoseUptimeLeapsCostsNoLease(t *testing.T) {
	const length = 30 * time.Second
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		path, end := c.lease(length), time.Now().Add(length)
		wrong := Without(c.Storage, c.Oracle())[0]
		wrong.Leap(time.Hour)
		time.Sleep(time.Second)
		c.wantLease(path, served)
		time.AfterFunc(time.Second, func() { wrong.Leap(time.Hour) })
		cutPower(5*time.Second, Without(c.Storage, wrong)...)
		c.wantLeaseToEndAt(path, end)
	})
}

func TestAMetaLeaderWhoseUptimeLeapsCostsNoLease(t *testing.T) {
	const length = 20 * time.Second
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		path, end := c.lease(length), time.Now().Add(length)
		c.Oracle().Leap(time.Hour)
		time.Sleep(5 * time.Second)
		c.wantLeaseToEndAt(path, end)
	})
}

// This is how a cluster on one laptop sees that laptop's sleep.
func TestALeapOfEveryVotersClockCountsAgainstLeases(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.Clients.Rest(true)
		c.addCounter("counter")
		short, long := c.lease(20*time.Second), c.lease(time.Hour)
		for _, m := range c.Storage {
			m.Leap(25 * time.Second)
		}
		c.wantLease(short, ended)
		c.wantLease(long, served)
		c.release(long)
		c.Clients.Rest(false)
	})
}

// A client counts through an outage that the cluster leaves out. A proxy holds its first copy until the cluster's time has caught up with that.
func TestACopyThatWasDatedAcrossAnOutageIsNeverApplied(t *testing.T) {
	const outage, add = 20 * time.Second, `{"ops":[{"op":"add","table":"counter","key":{"id":1},"column":"n","delta":1}]}`
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		header, _ := c.Storage[0].call(http.MethodGet, "/healthz", "", nil)
		told, _ := base.ParseTime(header.Get(base.TimeHeader))
		cutPower(outage, c.Storage...)
		c.MustServe(HealTime)
		time.Sleep(outage)
		err := c.Storage[0].Call(http.MethodPost, "/v1/txn", add, nil, "Idempotency-Key", "held", base.SentHeader, told.Add(outage).Header())
		if err == nil || !strings.Contains(err.Error(), `"conflict"`) {
			c.Fatalf("the copy gives %v, want a conflict", err)
		}
	})
}

// Two voters' wall clocks hide an outage, through which the third runs. It restarts before it is heard.
func TestAVoterThatRanThroughAHiddenOutageStillShowsItAfterARestart(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		path, third := c.lease(20*time.Second), c.Storage[2]
		time.Sleep(time.Second)
		c.Isolate(third)
		hideOutage(25*time.Second, c.Storage[:2]...)
		cutPower(0, third)
		c.wantLeaseEndedOnceHeard(path, third)
	})
}

// A follower loses power at the moment of the grant, before it has saved any timer. Then it runs through an outage that the others hide.
func TestAVoterTimesALeaseThatItHasOnlyInItsLog(t *testing.T) {
	Run(t, Options{Storage: 3}, func(c *Cluster) {
		c.addCounter("counter")
		third := c.Storage[2]
		path := c.lease(20 * time.Second)
		c.Isolate(third)
		cutPower(0, third)
		hideOutage(35*time.Second, c.Storage[:2]...)
		c.wantLeaseEndedOnceHeard(path, third)
	})
}

func (c *Cluster) wantLeaseEndedOnceHeard(path string, witness *Machine) {
	c.Heal()
	c.MustServe(HealTime)
	Await(HealTime, func() bool { return witness.Call(http.MethodGet, "/healthz", "", nil) == nil })
	if err := witness.Call(http.MethodGet, path, "", nil); err == nil || !strings.Contains(err.Error(), ended) {
		c.Fatalf("the witness's first answer is %v, want %q", err, ended)
	}
	c.wantLease(path, ended)
}
