package cluster

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"strconv"
)

// An anonymous mapping that can be written and has pages in memory, in /proc/PID/smaps.
var residentMapping = regexp.MustCompile(`(?m)^([0-9a-f]+)-([0-9a-f]+) rw-p \S+ 00:00 0 .*\n(?:.*\n){3}Rss: +[1-9]`)

// FlipInMemory flips a bit of the byte that lies `offset` past each copy of the needle in a paused node's memory.
func (n *Node) FlipInMemory(needle string, offset int) (flipped int, _ error) {
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", n.process.Pid))
	if err != nil {
		return 0, err
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", n.process.Pid), os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer memory.Close()
	const stride = 1 << 20
	buffer := make([]byte, stride+offset)
	for _, mapping := range residentMapping.FindAllSubmatch(mappings, -1) {
		start, _ := strconv.ParseInt(string(mapping[1]), 16, 64)
		end, _ := strconv.ParseInt(string(mapping[2]), 16, 64)
		for ; start < end; start += stride {
			window := buffer[:min(int64(len(buffer)), end-start)]
			if _, err := memory.ReadAt(window, start); err != nil {
				return flipped, err
			}
			for from := 0; ; from++ {
				next := bytes.Index(window[from:], []byte(needle))
				if from += next; next < 0 || from+offset >= len(window) {
					break
				}
				if _, err := memory.WriteAt([]byte{window[from+offset] ^ 1}, start+int64(from+offset)); err != nil {
					return flipped, err
				}
				flipped++
			}
		}
	}
	return flipped, nil
}
