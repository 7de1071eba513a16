//go:build !linux

package disk

func (osFile) WriteBack(_, _ int64) {}

func (osFile) Evict(_, _ int64) {}

func (osFile) Punch(_, _ int64) {}
