package formattest

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/quarrytide/tidemark/internal/format/schema"
	"github.com/quarrytide/tidemark/internal/rigs/must"
)

// values returns one manner of making a column's value for row i.
func (g *generator) values(c schema.Column) func(i int) string {
	fresh := g.freshValues(c)
	distinct := pick(g.Rand, 0, 0, 0, 1, 3, 256, 5000, 70_000)
	if distinct == 0 {
		return fresh
	}
	made, choose := map[int]string{}, pick(g.Rand, g.skewed, g.IntN)
	return func(i int) string {
		n := choose(distinct)
		if _, ok := made[n]; !ok {
			made[n] = fresh(i)
		}
		return made[n]
	}
}

func (g *generator) freshValues(c schema.Column) func(i int) string {
	number := g.integers()
	switch c.Type {
	case schema.Int64:
		return func(i int) string { return strconv.FormatInt(number(i), 10) }
	case schema.Bool:
		next := g.inRuns(g.Float64())
		return func(int) string { return strconv.FormatBool(next()) }
	case schema.Decimal:
		return g.decimals(number, *c.Scale)
	case schema.Float64:
		return g.floats(number)
	case schema.Timestamp, schema.Date:
		return g.times(number, c.Type)
	case schema.UUID:
		low := g.integers()
		return func(i int) string {
			id := fmt.Sprintf("%016x%016x", uint64(number(i)), uint64(low(i)))
			return strings.Join([]string{id[:8], id[8:12], id[12:16], id[16:20], id[20:]}, "-")
		}
	case schema.JSON:
		text, shape := g.texts(), g.IntN(3)
		return func(i int) string {
			value := text(i)
			return string(must.Get(json.Marshal([]any{value, []any{number(i), nil, value}, map[string]any{"n": number(i), "note": value}}[shape])))
		}
	case schema.Bytes:
		text := pick(g.Rand, g.texts(), func(int) string { return g.noise(g.skewed(300)) })
		return func(i int) string { return base64.StdEncoding.EncodeToString([]byte(text(i))) }
	default:
		return g.texts()
	}
}

func (g *generator) integers() func(i int) int64 {
	signed := func(bits int) int64 { return int64(g.Uint64()) >> (64 - bits) }
	start, step, bits := signed(1+g.IntN(64)), pick(g.Rand, 1, 1, -1, 100, signed(1+g.IntN(64))), 1+g.IntN(64)
	return pick(g.Rand,
		func(i int) int64 { return start + int64(i)*step },
		func(int) int64 { start += int64(g.skewed(1000)) * step; return start },
		func(int) int64 { return start + signed(bits)*step },
		func(int) int64 { return signed(bits) },
		func(int) int64 { return signed(1 + g.IntN(bits)) },
		func(int) int64 {
			return pick(g.Rand, math.MinInt64, 0, int64(math.Pow10(g.IntN(19))), 1<<g.IntN(63)) - g.Int64N(2)
		},
	)
}

func (g *generator) decimals(number func(int) int64, scale int) func(i int) string {
	factor := pick(g.Rand, g.integers(), func(int) int64 { return 1 })
	return func(i int) string {
		n := new(big.Int).Mul(big.NewInt(number(i)), big.NewInt(factor(i)))
		digits := fmt.Sprintf("%.*d", scale+1, n)
		return strings.TrimSuffix(digits[:len(digits)-scale]+"."+digits[len(digits)-scale:], ".")
	}
}

func (g *generator) floats(number func(int) int64) func(i int) string {
	power := math.Pow10(g.IntN(18))
	next := pick(g.Rand,
		func(i int) float64 { return float64(number(i)) / power },
		func(i int) float64 { return float64(number(i)%(1<<53)) / power },
		func(int) float64 { return math.Round(g.NormFloat64()*100) / power },
		func(int) float64 { return math.Ldexp(g.Float64()-0.5, g.IntN(2100)-1076) },
	)
	return func(i int) string { return strconv.FormatFloat(next(i), 'g', -1, 64) }
}

func (g *generator) times(number func(int) int64, kind schema.Type) func(i int) string {
	const day = 24 * 60 * 60 * 1_000_000
	year := func(y int) int64 { return time.Date(y, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro() }
	unit, layout := pick[int64](g.Rand, 1, 1000, 1_000_000, day), "2006-01-02T15:04:05.000000Z"
	if kind == schema.Date {
		unit, layout = day, time.DateOnly
	}
	first, count, origin := year(1), (year(10_000)-year(1))/unit, (year(pick(g.Rand, 1, 1970, 2027))-year(1))/unit
	return func(i int) string {
		return time.UnixMicro(first + (number(i)%count+origin+count)%count*unit).UTC().Format(layout)
	}
}

func (g *generator) noise(length int) string {
	noise := make([]byte, length)
	for i := range noise {
		noise[i] = byte(g.Uint32())
	}
	return string(noise)
}

// awkward has what formats escape, and what loaders mistake.
var awkward = []string{`"`, `""`, `\`, `\N`, `\.`, ",", "\n", "\r\n", "\t", "\x00", "\x01\x02\x1f", "\x7f", "\u2028", "\ufeff", "é", "日本語", "😀", "NULL", " ", ""}

// words returns a source of words from one vocabulary, each with what follows it.
func (g *generator) words() func() string {
	letters := []rune(pick(g.Rand, "etaoinshrdlu", "ab", "0123456789", "äöüßжщ語"))
	gaps := pick(g.Rand, []string{" "}, []string{" ", " ", " ", ", ", ". ", "/", "-"}, awkward)
	size, longest, choose, made := pick(g.Rand, 2, 50, 3000, 66_000), pick(g.Rand, 2, 9, 40), pick(g.Rand, g.skewed, g.skewed, g.IntN), map[int]string{}
	for n, word := range g.extra {
		made[n] = word
	}
	return func() string {
		n := choose(size)
		if made[n] == "" {
			word := make([]rune, 1+g.IntN(longest))
			for i := range word {
				word[i] = pick(g.Rand, letters...)
			}
			made[n] = string(word) + pick(g.Rand, gaps...)
		}
		return made[n]
	}
}

func (g *generator) texts() func(i int) string {
	word, number, most, width := g.words(), g.integers(), pick(g.Rand, 2, 12, 200, 5000), pick(g.Rand, 10, 64, 128, 255, 2000)
	phrase := func(words int) string {
		var text strings.Builder
		for range words {
			text.WriteString(word())
		}
		return text.String()
	}
	prefix, suffix, filler, history := phrase(g.skewed(20)), phrase(g.skewed(4)), pick(g.Rand, " ", "A", "0", "-=", `"`, "\x00"), ""
	digits, rarity := pick(g.Rand, "%016x", "%016X", "%020d", "%d"), pick(g.Rand, 30, 3000)
	return pick(g.Rand,
		func(int) string { return phrase(g.skewed(most)) },
		func(int) string { return prefix + phrase(g.skewed(most)) + suffix },
		func(i int) string { // as a CHAR column has it
			text := fmt.Sprint(i, " ", phrase(2))
			return text + strings.Repeat(filler, max(width-len(text), 0))
		},
		func(i int) string { return prefix + fmt.Sprintf(digits, uint64(number(i))) + suffix },
		func(i int) string { return fmt.Sprintf("https://example.com/users/%d/%s%d", i/7, word(), number(i)) },
		func(int) string { return base64.StdEncoding.EncodeToString([]byte(g.noise(g.skewed(10 * most)))) },
		func(int) string {
			return pick(g.Rand, awkward...) + pick(g.Rand, "", pick(g.Rand, awkward...), pick(g.Rand, g.extra...))
		},
		func(int) string { // now and then a blank scan
			if g.IntN(rarity) == 0 {
				return strings.Repeat(filler, g.IntN(900_000/len(strconv.Quote(filler)[2:])))
			}
			return phrase(g.IntN(4))
		},
		func(int) string { // a thread, in which each message quotes all before it
			history += phrase(3)
			if g.IntN(30) == 0 {
				history = ""
			}
			return history
		},
	)
}
