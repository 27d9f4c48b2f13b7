package schema

import "hash/crc32"

// Package crc32 folds sixteen bytes at a time, and then takes the last few one by one, each waiting for the one before.
// For a line of a few hundred bytes those take twice as long as all the rest.
const foldBytes, leastFolded = 16, 64

// zeroShifts has, for each count of zero bytes, what each byte that is followed by so many adds to a CRC.
var zeroShifts = func() (tables [foldBytes][256]uint32) {
	tables[0] = *crc32.IEEETable
	for zeros := 1; zeros < foldBytes; zeros++ {
		for b, crc := range tables[zeros-1] {
			tables[zeros][b] = tables[0][byte(crc)] ^ crc>>8
		}
	}
	return tables
}()

// LineCRC is [crc32.ChecksumIEEE], but looks up the last bytes independently of each other.
func LineCRC(line []byte) uint32 {
	if len(line) < leastFolded {
		return crc32.ChecksumIEEE(line)
	}
	last := line[len(line)&^(foldBytes-1):]
	state, sum := ^crc32.ChecksumIEEE(line[:len(line)-len(last)]), uint32(0)
	for i, b := range last {
		sum ^= zeroShifts[(len(last)-1-i)&(foldBytes-1)][b^byte(state)]
		state >>= 8
	}
	return ^(sum ^ state)
}
