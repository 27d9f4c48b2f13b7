package ledger

import (
	"math/bits"
	"sync"
	"time"
)

// random is a SplitMix64 generator. Unlike those of math/rand it costs nothing to seed,
// and every row seeds its own.
type random uint64

func (l *Ledger) random(id int64, revision uint32) random {
	r := random(l.Seed)
	r = random(r.next() ^ uint64(id))
	return random(r.next() ^ uint64(revision))
}

func (r *random) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	z := uint64(*r)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func (r *random) below(n uint64) uint64 {
	hi, _ := bits.Mul64(r.next(), n)
	return hi
}

// appendDigits appends the last width decimal digits of n.
func appendDigits(dst []byte, n uint64, width int) []byte {
	dst = append(dst, "000000000000"[:width]...)
	for i := len(dst) - 1; i >= len(dst)-width; i-- {
		dst[i] += byte(n % 10)
		n /= 10
	}
	return dst
}

var days = sync.OnceValue(func() []string {
	days := make([]string, 365)
	for i := range days {
		days[i] = time.Date(2026, time.January, 1+i, 0, 0, 0, 0, time.UTC).Format("2006-01-02T")
	}
	return days
})

func appendTime(dst []byte, r *random) []byte {
	days, second := days(), r.below(24*3600)
	dst = append(dst, days[r.below(uint64(len(days)))]...)
	dst = append(appendDigits(dst, second/3600, 2), ':')
	dst = append(appendDigits(dst, second/60%60, 2), ':')
	dst = append(appendDigits(dst, second%60, 2), '.')
	return append(appendDigits(dst, r.below(1e6), 6), 'Z')
}

func appendUUID(dst []byte, r *random) []byte {
	dst = append(dst, "xxxxxxxx-xxxx-4xxx-8xxx-xxxxxxxxxxxx"...)
	id, a, b := dst[len(dst)-36:], r.next(), r.next()
	places := [...]uint8{0, 1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 12, 15, 16, 17, 20, 21, 22, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35}
	for i := 0; i < len(places); i += 2 {
		id[places[i]], id[places[i+1]] = hexDigits[a&15], hexDigits[b&15]
		a, b = a>>4, b>>4
	}
	return dst
}

const hexDigits = "0123456789abcdef"

// wordBits sets the size of the vocabulary, and with it how well rows compress.
const wordBits = 13

// vocabulary holds made-up words, each with the space or comma that follows it.
var vocabulary = sync.OnceValue(func() *[1 << wordBits]string {
	const consonants, vowels = "bcdfghklmnprstvz", "aeiou"
	var words [1 << wordBits]string
	var r random
	for i := range words {
		var word []byte
		for range 2 + r.below(4) {
			word = append(word, consonants[r.below(uint64(len(consonants)))], vowels[r.below(uint64(len(vowels)))])
		}
		if r.below(16) == 0 {
			word = append(word, ',')
		}
		words[i] = string(word) + " "
	}
	return &words
})

// appendText appends n bytes of words, give or take an eighth.
func appendText(dst []byte, r *random, n int) []byte {
	words, end := vocabulary(), len(dst)+n-n/8+int(r.below(uint64(n/8*2+1)))
	for len(dst) < end {
		dst = append(dst, words[r.next()>>(64-wordBits)]...)
	}
	return dst[:end]
}
