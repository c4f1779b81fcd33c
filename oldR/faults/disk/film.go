package disk

import "sync"

// A Film holds what a power cut would have left on some drives, at each flush by any of them.
type Film struct {
	mu      sync.Mutex
	devices []*Device
	frames  [][]Image
}

// StartFilm must be followed by Stop.
func StartFilm(devices ...*Device) *Film {
	f := &Film{devices: devices}
	f.onFlush(func() { f.Shoot() })
	return f
}

// Shoot adds a frame now, and returns its index.
func (f *Film) Shoot() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	var frame []Image
	for _, d := range f.devices {
		d.mu.Lock()
		defer d.mu.Unlock() // All stay still until the last is taken, so the images are of one instant.
		frame = append(frame, d.afterPowerCut())
	}
	f.frames = append(f.frames, frame)
	return len(f.frames) - 1
}

// Stop returns the frames, each with an image of every drive.
func (f *Film) Stop() [][]Image {
	f.onFlush(nil)
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.frames
}

func (f *Film) onFlush(notify func()) {
	for _, d := range f.devices {
		d.mu.Lock()
		d.beforeFlush = notify
		d.mu.Unlock()
	}
}
