package datalake_test

import (
	"fmt"
	"strings"
)

func testARefusedAppendChangesNothing(f *fixture) {
	f.expect("", "PUT f?resource=file", "")
	f.expect("", "PATCH f?action=append&position=0", "AAAA")
	f.expect("ConditionNotMet", "PATCH f?action=append&position=0&flush=true", "BBBB", "If-Match", `"0x1"`)
	f.expect("ConditionNotMet", "PATCH f?action=append&position=4&flush=true", "BBBB", "If-Match", `"0x1"`)
	f.expect("InvalidQueryParameterValue", "PATCH f?action=append&position=4&flush=true&retainUncommittedData=perhaps", "BBBB")
	f.expect("InvalidFlushPosition", "PATCH f?action=append&position=8&flush=true", "a gap")
	f.expect("InvalidFlushPosition", "PATCH f?action=append&position=2&flush=true", "an overlap")
	f.expect("InvalidFlushPosition", "PATCH f?action=flush&position=8", "")
	f.expect("", "PATCH f?action=append&position=6", "CC")
	f.expect("InvalidFlushPosition", "PATCH f?action=append&position=4&flush=true", "over CC")
	f.expect("", "PATCH f?action=append&position=4&flush=true&retainUncommittedData=true", "DD")
	f.expect("", "PATCH f?action=flush&position=8", "")
	f.holds("f", "AAAADDCC")
}

func testAnAppendMayBeRepeatedButNotReplaced(f *fixture) {
	long := strings.Repeat("0123456789", 1<<19) // Several chunks.
	for _, content := range []string{"AAAA", long} {
		f.expect("", "PUT f?resource=file", "")
		other := "B" + content[1:]
		for _, flush := range []string{"false", "false", "true", "true"} {
			f.expect("", "PATCH f?action=append&position=0&flush="+flush, content)
			refusal := map[string]string{"false": "AppendPositionTaken", "true": "InvalidFlushPosition"}[flush]
			f.expect(refusal, "PATCH f?action=append&position=0", other)
			f.expect(refusal, "PATCH f?action=append&position=0&flush=true", other)
		}
		if f.expect("", "GET f", "").body != content {
			f.Fatal("the file is not what was appended first")
		}
	}

	f.write("g", "kept")
	f.expect("", "PATCH g?action=append&position=4", " by a writer that died")
	f.expect("", "PATCH g?action=flush&position=4", "")
	f.expect("", "PATCH g?action=append&position=4&flush=true", " by the next")
	f.holds("g", "kept by the next")
}

func testOfTwoAppendsAtOnePositionTheAcknowledgedOneStays(f *fixture) {
	f.expect("", "PUT f?resource=file", "")
	var want string
	for round := range 40 {
		var guard []string
		if round%2 == 0 {
			guard = []string{"If-Match", f.expect("", "HEAD f", "").header.Get("ETag")}
		}
		line, records := fmt.Sprint("PATCH f?action=append&flush=true&position=", len(want)), []string{"a", "b"}
		for i, a := range race(f.later(line, records[0], guard...), f.later(line, records[1], guard...)) {
			if a.code == "" {
				want += records[i]
			}
		}
		f.holds("f", want)
	}
}
