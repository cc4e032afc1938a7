package replicated

import (
	"bytes"
	"fmt"
	"hash/crc32"
)

// A line's checksum is the last member of its JSON object. It is the CRC-32C of
// formatVersion and of the line before that member, so a valid one also proves the file's version.
const (
	checksumPrefix = `,"crc32c":"`
	checksumSize   = len(checksumPrefix + `01234567"}`)
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// appendChecksum appends the end of a line whose content is a JSON object without its closing brace.
func appendChecksum(dst, content []byte) []byte {
	checksum := crc32.Update(crc32.Checksum([]byte(formatVersion), castagnoliTable), castagnoliTable, content)
	return fmt.Appendf(dst, `%s%08x"}`, checksumPrefix, checksum)
}

// verifyChecksum reports whether line has a checksum, and whether it matches.
func verifyChecksum(line []byte) (isPresent, isValid bool) {
	end := max(0, len(line)-checksumSize)
	if !bytes.HasPrefix(line[end:], []byte(checksumPrefix)) {
		return false, false
	}
	return true, bytes.Equal(line[end:], appendChecksum(nil, line[:end]))
}
