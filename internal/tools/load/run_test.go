package load

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quarrytide/tidemark/internal/rigs/must"
)

func TestARunThatItsDiskHasChangedGivesNoWrongRowAndNoEarlyEnd(t *testing.T) {
	r, rows := must.Get(newRunInMemory()), []string{`a{"n":1}`, `b{"n":22}`, `c{"n":333}`}
	must.Do(r.extend(func(add func(key, json []byte) error) error {
		for _, row := range rows {
			must.Do(add([]byte(row[:1]), []byte(row[1:])))
		}
		return nil
	}))
	file := r.file.(*memoryFile)
	written := slices.Clone(file.Bytes())
	isRead := func(content []byte) bool {
		file.Reset()
		file.Write(content)
		left := rows
		return merge([]*run{r}, nil, nil, func(key, json []byte) error {
			must.Equal(t, "a row", string(key)+string(json), left[0])
			left = left[1:]
			return nil
		}) == nil
	}
	must.Equal(t, "whether a sound run is read", isRead(written), true)
	for at := range written {
		must.Equal(t, fmt.Sprint("whether it is read if cut at ", at), isRead(written[:at]), false)
		must.Equal(t, fmt.Sprint("whether it is read if zeroed from ", at), isRead(slices.Concat(written[:at], make([]byte, len(written)-at))), false)
		for bit := range 8 {
			flipped := slices.Clone(written)
			flipped[at] ^= 1 << bit
			must.Equal(t, fmt.Sprint("whether it is read with a flipped bit at ", at), isRead(flipped), false)
		}
	}
}
