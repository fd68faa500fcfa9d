package check

import (
	"slices"
	"testing"
	"time"

	"strake/internal/tools/chaos/history"
)

// Each history breaks a promise, so some check must fail.
func TestBrokenPromisesAreNoticed(t *testing.T) {
	get := Op{Verb: history.Read, Steps: []Step{{If: history.IfPresent}}}
	for name, tell := range map[string]func(s *story){
		"a delete that got 500 destroys a write of an hour later": func(s *story) {
			s.family = history.Blobs
			s.add("put", write(Step{Put: 1}))
			s.add("delete", answered(write(Step{Delete: true}), 500, "OperationTimedOut"))
			s.now += time.Hour
			s.add("again", write(Step{Put: 2}))
			s.add("get", read(version("", 2)))
			s.add("final", final(answered(get, 404, "BlobNotFound")))
		},
		"a write that got 500 is absent for an hour, and then appears": func(s *story) {
			s.family = history.Rows
			s.add("put", write(Step{Key: "a", Put: 1}))
			s.add("timeout", answered(write(Step{Key: "a", Put: 2}), 500, "OperationTimedOut"))
			s.now += time.Hour
			s.add("not yet", read(version("a", 1)))
			s.add("final", final(read(version("a", 2))))
		},
		"a create that got 500 empties a file that was flushed an hour later": func(s *story) {
			s.family = history.Files
			at := []Step{{Key: "f"}}
			s.add("timeout", answered(Op{Verb: history.Create, Steps: at}, 500, "OperationTimedOut"))
			s.now += time.Hour
			s.add("create", Op{Verb: history.Create, Steps: at})
			s.add("append", Op{Verb: history.Write, Steps: []Step{{Key: "f", Put: 1}}, ThenFlush: true})
			s.add("read", Op{Verb: history.Read, Steps: at, Items: []Item{{Key: "f", Value: 1}}})
			s.add("final", final(Op{Verb: history.Read, Steps: at}))
		},
		"a blob that was written under its container's period is gone": func(s *story) {
			s.family = history.Records
			s.add("put", write(Step{Put: 1}))
			s.add("protect", Op{Verb: history.Protect, Lasts: time.Hour})
			s.add("final", final(answered(get, 404, "BlobNotFound")))
		},
		"a front-end that was frozen for a moment answers after an hour": func(s *story) {
			s.family = history.Rows
			s.add("put", write(Step{Key: "a", Put: 1}))
			s.add("final", final(read(version("a", 1))))
			op := s.op("rows final")
			op.Return += time.Hour
			s.Faults = append(s.Faults, history.Fault{Frozen: true, Nodes: []string{"n1"}, Begin: op.Call, End: op.Call + time.Millisecond})
		},
		"a delete whose client hung up destroys a write of an hour later": func(s *story) {
			s.family = history.Blobs
			s.add("put", write(Step{Put: 1}))
			s.add("delete", Op{Verb: history.Write, Steps: []Step{{Delete: true}}, Outcome: history.Unknown, HungUp: true})
			s.now += time.Hour
			s.add("again", write(Step{Put: 2}))
			s.add("final", final(answered(get, 404, "BlobNotFound")))
		},
		"a put that got 500 overwrites a write of an hour later": func(s *story) {
			s.family = history.Blobs
			s.add("timeout", answered(write(Step{Put: 1}), 500, "OperationTimedOut"))
			s.now += time.Hour
			s.add("again", write(Step{Put: 2}))
			s.add("final", final(read(version("", 1))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := &story{names: map[string]int{}}
			tell(s)
			for _, v := range All(&s.History, options) {
				if v.Result == Failed {
					t.Log("noticed by", v.Check)
					return
				}
			}
			t.Error("no check failed")
		})
	}
}

func TestAnItemThatIsCutOutOfAReadIsNoticed(t *testing.T) {
	for _, name := range []string{"rows get", "rows page", "rows final", "blobs get", "leases final", "lapses held", "copies final", "pages final"} {
		for cut, item := range honestStory().op(name).Items {
			s := honestStory()
			op := s.op(name)
			for _, asked := range op.Items {
				op.Steps = append(op.Steps, Step{Key: asked.Key})
			}
			op.Items = slices.Delete(op.Items, cut, cut+1)
			noticed := slices.Contains(notPassed(&s.History, options), string(op.Family)+" "+string(Failed))
			if noticed != (item.Value != history.Absent) {
				t.Errorf("%s without %+v: noticed is %t", name, item, noticed)
			}
		}
	}
}
