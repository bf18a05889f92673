package storage
import ("os";"time")
func zzTarget() time.Duration { d, _ := time.ParseDuration(os.Getenv("ST")); return d }
