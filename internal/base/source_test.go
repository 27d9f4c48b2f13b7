package base

import "testing"

func FuzzAFollowersHeaders(f *testing.F) {
	for _, seed := range []string{"16/B374D848 2027-01-06T01:00:00.5Z", "0/0 2027-01-06T01:00:00Z", "1/100000000 x", "abc 7", " 7", "abc -1", "0/1 9999-12-31T23:59:59-23:00"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, header string) {
		if p, err := ParsePosition(header); err == nil {
			if again, err := ParsePosition(p.Header()); err != nil || again.LSN != p.LSN || !again.Time.Equal(p.Time) || p.LSN == 0 {
				t.Errorf("%q is %+v, which comes back as %+v, %v", header, p, again, err)
			}
		}
		if turn, err := ParseTurn(header); err == nil {
			if again, err := ParseTurn(turn.Header()); err != nil || again != turn || turn.Follower == "" {
				t.Errorf("%q is %+v, which comes back as %+v, %v", header, turn, again, err)
			}
		}
	})
}
