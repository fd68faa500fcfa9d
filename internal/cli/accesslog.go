package cli

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"strake/internal/accesslog"
	"strake/internal/local"
)

// accessLogFlag has --access-log set config.
func accessLogFlag(cmd *cobra.Command, config **accesslog.Config) {
	usage := "log requests in each node's " + local.AccessLogFile + ": `which` is all, failures, a latency such as 100ms, or failures,100ms"
	cmd.Flags().Func("access-log", usage, func(text string) error {
		*config = &accesslog.Config{File: local.AccessLogFile}
		for which := range strings.SplitSeq(text, ",") {
			switch latency, _ := time.ParseDuration(which); {
			case which == "failures":
				(*config).Failures = true
			case latency >= time.Millisecond:
				(*config).SlowMillis = latency.Milliseconds()
			case text != "all":
				return errors.New("it must be all, failures, a latency of at least 1ms, or the last two with a comma between")
			}
		}
		return nil
	})
}
