package wait

// Pause idles the processor.
func Pause(times int)
