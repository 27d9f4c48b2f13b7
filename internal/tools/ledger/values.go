package ledger

import (
	"math/bits"
	"strconv"
	"sync"
	"time"
)

// random is a SplitMix64 generator. Unlike those of math/rand it costs nothing to seed,
// and every row seeds its own.
type random uint64

func (l *Ledger) random(id int64, revision uint32) random {
	if l.Shape == Tasks {
		id, revision = id/RunIDs, 0
	}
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

const uuidLen = 36

// uuidPlaces are those of a UUID's text that are not fixed.
var uuidPlaces = [...]uint8{0, 1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 12, 15, 16, 17, 20, 21, 22, 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35}

func appendUUID(dst []byte, r *random) []byte {
	dst = append(dst, "xxxxxxxx-xxxx-4xxx-8xxx-xxxxxxxxxxxx"...)
	id, a, b := dst[len(dst)-uuidLen:], r.next(), r.next()
	for i := 0; i < len(uuidPlaces); i += 2 {
		id[uuidPlaces[i]], id[uuidPlaces[i+1]] = hexDigits[a&15], hexDigits[b&15]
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

// value appends a made-up value's text, which is not empty and has no escapes.
type value func(dst []byte, r *random) []byte

// skewed draws below n. Each doubling of the result is about as likely as the last, as in Zipf's law.
func (r *random) skewed(n uint64) uint64 {
	least := uint64(1) << r.below(uint64(bits.Len64(n)))
	return least - 1 + r.below(min(least, n-least+1))
}

func literal(s string) value {
	return func(dst []byte, _ *random) []byte { return append(dst, s...) }
}

// anyOf draws evenly.
func anyOf(choices ...string) value {
	return func(dst []byte, r *random) []byte { return append(dst, choices[r.below(uint64(len(choices)))]...) }
}

// oneOf prefers the first choices.
func oneOf(choices ...string) value {
	return func(dst []byte, r *random) []byte { return append(dst, choices[r.skewed(uint64(len(choices)))]...) }
}

func either(values ...value) value {
	return func(dst []byte, r *random) []byte { return values[r.skewed(uint64(len(values)))](dst, r) }
}

// recurring gives only n of v's values, and a few of them most of the time, as a foreign key does.
func recurring(n uint64, v value) value {
	return func(dst []byte, r *random) []byte {
		seed := random(n<<32 | r.skewed(n))
		resume := *r
		*r = seed
		dst = v(dst, r)
		*r = resume
		return dst
	}
}

func join(values ...value) value {
	return func(dst []byte, r *random) []byte {
		for _, v := range values {
			dst = v(dst, r)
		}
		return dst
	}
}

func number(below uint64) value {
	return func(dst []byte, r *random) []byte { return strconv.AppendUint(dst, r.skewed(below), 10) }
}

func digits(n int) value {
	return func(dst []byte, r *random) []byte { return appendDigits(dst, r.next(), n) }
}

func hexadecimal(n int) value {
	return func(dst []byte, r *random) []byte {
		for range n {
			dst = append(dst, hexDigits[r.below(16)])
		}
		return dst
	}
}

// fraction gives a multiple of 1/steps between 0.01 and 4, which no format writes with an exponent.
func fraction(steps uint64) value {
	return func(dst []byte, r *random) []byte {
		return strconv.AppendFloat(dst, float64(steps/100+r.below(4*steps-steps/100))/float64(steps), 'f', -1, 64)
	}
}

func appendAmount(dst []byte, r *random) []byte {
	return appendDigits(append(strconv.AppendUint(dst, r.skewed(20_000), 10), '.'), r.next(), 2)
}

func appendDate(dst []byte, r *random) []byte {
	return appendTime(dst, r)[:len(dst)+len(time.DateOnly)]
}

// The values below are JSON text.

func quoted(v value) value {
	return func(dst []byte, r *random) []byte { return appendString(dst, r, v) }
}

// list has from 1 to most items.
func list(most uint64, item value) value {
	return func(dst []byte, r *random) []byte {
		dst = item(append(dst, '['), r)
		for range r.skewed(most) {
			dst = item(append(dst, ','), r)
		}
		return append(dst, ']')
	}
}

func member(name string, v value) value { return join(literal(`"`+name+`":`), v) }

func object(members ...value) value {
	parts := []value{literal("{"), members[0]}
	for _, m := range members[1:] {
		parts = append(parts, literal(","), m)
	}
	return join(append(parts, literal("}"))...)
}
