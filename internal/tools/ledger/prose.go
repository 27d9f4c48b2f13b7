package ledger

import "math/bits"

// language makes up text with the statistics of a natural one: the frequencies of words follow Zipf's law,
// common words are short, and each word has a few that often follow it.
type language struct{ vocabulary []string }

const languageWords = 1 << 15

func newLanguage(seed uint64) *language {
	onset := oneOf("t", "s", "r", "n", "th", "l", "d", "m", "c", "p", "h", "w", "f", "b", "g", "st", "v", "pr", "ch", "k", "tr", "sh", "qu", "j")
	vowel := anyOf("e", "e", "e", "a", "a", "o", "o", "i", "i", "u", "ea", "ou", "y")
	ending := anyOf("", "", "", "s", "n", "r", "d", "t", "ng", "l", "nt", "st")
	accent := anyOf("é", "ü", "ñ", "ø", "’s", "中")
	l, r := &language{make([]string, languageWords)}, random(seed)
	for rank := range l.vocabulary {
		var word []byte
		for range 1 + (uint64(bits.Len(uint(rank)))+r.below(6))/7 {
			word = vowel(onset(word, &r), &r)
		}
		if rank > 200 && r.below(50) == 0 {
			word = accent(word, &r)
		}
		l.vocabulary[rank] = string(ending(word, &r))
	}
	return l
}

func (l *language) word(dst []byte, r *random) []byte {
	return append(dst, l.vocabulary[r.below(languageWords)]...)
}

func (l *language) name(dst []byte, r *random) []byte { return capitalize(l.word(dst, r), len(dst)) }

// capitalize raises the first letter of a word, which is always in ASCII.
func capitalize(text []byte, at int) []byte {
	text[at] -= 'a' - 'A'
	return text
}

// phrase appends n words, of which the first has a capital.
func (l *language) phrase(dst []byte, r *random, n uint64) []byte {
	start, rank := len(dst), r.skewed(languageWords)
	for dst = append(dst, l.vocabulary[rank]...); n > 1; n-- {
		dice := r.below(100)
		if follower := random(rank<<2 | dice&3); dice < 40 {
			rank = follower.skewed(languageWords)
		} else {
			rank = r.skewed(languageWords)
		}
		switch word := l.vocabulary[rank]; {
		case dice == 99:
			dst = append(append(append(dst, ` "`...), word...), '"')
		case dice == 98:
			dst = appendDigits(append(dst, ' '), r.next(), 1+int(r.below(6)))
		case dice > 91:
			dst = append(append(dst, ", "...), word...)
		default:
			dst = append(append(dst, ' '), word...)
		}
	}
	return capitalize(dst, start)
}

func (l *language) words(least, most uint64) value {
	return func(dst []byte, r *random) []byte { return l.phrase(dst, r, least+r.below(most-least+1)) }
}

// prose gives whole sentences, of roughly so many bytes in the mean. One text in 16 is eight times as long as the others.
func (l *language) prose(mean uint64) value {
	return func(dst []byte, r *random) []byte {
		length := r.below(mean * 4 / 3)
		if r.below(16) == 0 {
			length *= 8
		}
		for end := len(dst) + int(length); ; {
			dst = append(l.phrase(dst, r, 3+r.below(16)), "......?!"[r.below(8)])
			if len(dst) >= end {
				return dst
			}
			dst = append(dst, "    \n"[r.below(5)])
		}
	}
}
