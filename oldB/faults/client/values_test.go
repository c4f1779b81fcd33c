package client

import (
	"fmt"
	"testing"
)

func TestADamagedValueNeverPassesForWhole(t *testing.T) {
	for i := range 50 {
		label := fmt.Sprint("v", i)
		value := inflate(label)
		if got := deflate(value); got != label {
			t.Fatalf("%s came back as %s", label, got)
		}
		for place := 0; place < len(value); place += 1 + place/8 {
			value[place] ^= 4
			if deflate(value) == label || deflate(value[:place]) == label {
				t.Fatalf("damage to byte %d of %s went unnoticed", place, label)
			}
			value[place] ^= 4
		}
	}
}
