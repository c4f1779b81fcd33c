package client

// The record holds a short label for each value. On the wire the label is followed by a space and
// by noise that depends on it alone, so values have bulk, and a damaged one cannot pass for whole.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/zeebo/xxh3"
)

// Bulky ends the label of a value that is about 1 KiB on average, rather than 200 bytes.
const Bulky = "+"

// Size is the length on the wire of the value that a record holds as label.
func Size(label string) int {
	if isCounter(label) {
		return len(label)
	}
	_, words := noiseFor(label)
	return len(label) + 1 + 8*words
}

func isCounter(value string) bool { return strings.Trim(value, "-0123456789") == "" }

func noiseFor(label string) (noise *rand.Rand, words int) {
	noise = rand.New(rand.NewPCG(xxh3.HashString(label), 0))
	words = noise.IntN(32)
	if strings.HasSuffix(label, Bulky) {
		words *= 8
	}
	if noise.IntN(500) == 0 {
		words = noise.IntN(8 << 10)
	}
	return noise, words
}

func inflate(label string) []byte {
	noise, words := noiseFor(label)
	value := append(make([]byte, 0, len(label)+1+8*words), label+" "...)
	for range words {
		value = binary.LittleEndian.AppendUint64(value, noise.Uint64())
	}
	return value
}

func deflate(value []byte) string {
	label, _, hasNoise := bytes.Cut(value, []byte(" "))
	if !hasNoise && isCounter(string(label)) || hasNoise && bytes.Equal(value, inflate(string(label))) {
		return string(label)
	}
	return fmt.Sprintf("damaged: %d bytes, beginning %.40q", len(value), value)
}
