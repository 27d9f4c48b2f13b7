package supply

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// link carries so many bytes a second.
type link struct {
	io.Writer
	rate time.Duration
}

func (l link) Write(p []byte) (n int, err error) {
	for i := 0; i < len(p) && err == nil; i += 1000 {
		packet := p[i:min(i+1000, len(p))]
		time.Sleep(time.Duration(len(packet)) * time.Second / l.rate)
		_, err = l.Writer.Write(packet)
	}
	return len(p), err
}

func TestASlowLinkIsToldFromASlowGovernor(t *testing.T) {
	part := bytes.Repeat([]byte("8 bytes."), 1000)
	for name, c := range map[string]struct {
		rate, pause time.Duration
		patient     bool
		want        error
	}{
		"a slow governor":       {rate: 10 << 20, pause: 5 * time.Second},
		"a modest link":         {rate: 200 << 10},
		"a slow link":           {rate: 20 << 10, want: errSlowLink},
		"both":                  {rate: 20 << 10, pause: time.Second, want: errSlowLink},
		"a slow link, the last": {rate: 20 << 10, patient: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, w := io.Pipe()
			go func() {
				for range 500 {
					time.Sleep(c.pause)
					_, _ = writePart(w, nil)
					if _, err := writePart(link{w, c.rate}, part); err != nil {
						break
					}
				}
				w.Close()
			}()
			got, err := io.ReadAll(&partReader{r: r, patient: c.patient})
			if !errors.Is(err, c.want) || err == nil && !bytes.Equal(got, bytes.Repeat(part, 500)) {
				t.Errorf("%s: got %d bytes and the error %v", name, len(got), err)
			}
			r.Close()
			time.Sleep(time.Minute) // for the writer to end
		})
	}
}
