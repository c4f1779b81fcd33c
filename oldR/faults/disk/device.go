// Package disk gives a node a real ext4 file system on a make-believe drive.
//
//	node ─► ext4 ─► loop device ─► FUSE file ─► Device (in this process's memory)
//
// The drive has a volatile write cache, so a power cut loses whatever the page cache held and
// any part of what was written since the last flush. It can also be slow, hang or fail.
package disk

import (
	"maps"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"
)

const blockSize = 4096

// A block is never changed once stored, so images can share it. Nil is all zeros.
type block = *[blockSize]byte

// An Image is the contents of a drive at one moment, by block number.
type Image map[int64]block

func (image Image) set(number int64, data block) {
	if data == nil {
		delete(image, number)
	} else {
		image[number] = data
	}
}

// Health is how a drive misbehaves. The zero value is a healthy drive.
type Health struct {
	FlushDelay time.Duration
	ReadDelay  time.Duration
	Hung       bool // Writes and flushes wait.
	Failing    bool // Writes and flushes fail.
}

// A Device is a drive with a volatile write cache.
type Device struct {
	mu      sync.Mutex
	changed sync.Cond
	health  Health
	platter Image
	cache   map[int64]block
	// If set, it is called before each flush that has something to make safe.
	beforeFlush func()
}

func newDevice() *Device {
	d := &Device{platter: Image{}, cache: map[int64]block{}}
	d.changed.L = &d.mu
	return d
}

// SetHealth takes effect at once, for requests that are waiting too.
func (d *Device) SetHealth(health Health) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.health = health
	d.changed.Broadcast()
}

// AfterPowerCut returns what a power cut now could leave: all that was flushed, and some of the rest.
func (d *Device) AfterPowerCut() Image {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.afterPowerCut()
}

func (d *Device) afterPowerCut() Image {
	image := maps.Clone(d.platter)
	survival := []float64{0, 0.5, 0.9}[rand.IntN(3)]
	for number, data := range d.cache {
		if rand.Float64() < survival {
			image.set(number, data)
		}
	}
	return image
}

func (d *Device) load(image Image) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.platter = maps.Clone(image)
	clear(d.cache)
}

func (d *Device) read(into []byte, offset int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if delay := d.health.ReadDelay; delay > 0 {
		d.mu.Unlock()
		time.Sleep(delay)
		d.mu.Lock()
	}
	for len(into) > 0 {
		data := d.contents(offset / blockSize)
		n := copy(into, data[offset%blockSize:])
		into, offset = into[n:], offset+int64(n)
	}
}

func (d *Device) write(from []byte, offset int64) syscall.Errno {
	d.mu.Lock()
	defer d.mu.Unlock()
	if errno := d.awaitTurn(); errno != 0 {
		return errno
	}
	for len(from) > 0 {
		number := offset / blockSize
		data := d.contents(number)
		n := copy(data[offset%blockSize:], from)
		d.cache[number] = nil
		if data != [blockSize]byte{} {
			d.cache[number] = &data
		}
		from, offset = from[n:], offset+int64(n)
	}
	return 0
}

func (d *Device) flush() syscall.Errno {
	d.mu.Lock()
	defer d.mu.Unlock()
	if notify := d.beforeFlush; notify != nil && len(d.cache) > 0 {
		d.mu.Unlock()
		notify()
		d.mu.Lock()
	}
	if delay := d.health.FlushDelay; delay > 0 {
		d.mu.Unlock()
		time.Sleep(delay)
		d.mu.Lock()
	}
	if errno := d.awaitTurn(); errno != 0 {
		return errno
	}
	for number, data := range d.cache {
		d.platter.set(number, data)
	}
	d.cache = map[int64]block{}
	return 0
}

func (d *Device) awaitTurn() syscall.Errno {
	for d.health.Hung {
		d.changed.Wait()
	}
	if d.health.Failing {
		return syscall.EIO
	}
	return 0
}

func (d *Device) contents(number int64) [blockSize]byte {
	data, cached := d.cache[number]
	if !cached {
		data = d.platter[number]
	}
	if data == nil {
		return [blockSize]byte{}
	}
	return *data
}
