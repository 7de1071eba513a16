package route

import "time"

// meterTime, of log time, evens out the sizes of blocks.
const meterTime = 100 * time.Millisecond

// meter gives bytes a second of log time. So it shows what the log needs, however fast or slowly its blocks come.
type meter struct {
	bytes   float64 // in about the last meterTime
	logTime int64
}

func (m *meter) add(bytes int, logTime int64) {
	// An earlier time is a block out of order, unless the sealer has gone back.
	if passed := time.Duration(logTime-m.logTime) * time.Millisecond; passed > 0 || passed < -time.Second {
		m.bytes, m.logTime = m.bytes*max(0, 1-passed.Abs().Seconds()/meterTime.Seconds()), logTime
	}
	m.bytes += float64(bytes)
}

func (m *meter) rate() float64 { return m.bytes / meterTime.Seconds() }
