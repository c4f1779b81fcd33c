package disk

import (
	"bytes"
	"testing"
)

func TestPowerCutKeepsFlushedWritesAndMayLoseTheRest(t *testing.T) {
	flushed, unflushed := []byte("flushed"), []byte("unflushed")
	device := newDevice()
	device.write(flushed, blockSize-3)
	device.flush()
	device.write(unflushed, 5*blockSize)

	holds := func(image Image, want []byte, offset int64) bool {
		rebooted, got := newDevice(), make([]byte, len(want))
		rebooted.load(image)
		rebooted.read(got, offset)
		return bytes.Equal(got, want)
	}
	fates := map[bool]int{}
	for range 200 {
		image := device.AfterPowerCut()
		if !holds(image, flushed, blockSize-3) {
			t.Fatal("a flushed write was lost")
		}
		fates[holds(image, unflushed, 5*blockSize)]++
	}
	if len(fates) != 2 {
		t.Fatalf("an unflushed write always met the same fate: %v", fates)
	}
}
