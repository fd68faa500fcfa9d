package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"

	"strake/internal/frontend/credential"
	"strake/internal/object/access"
	"strake/internal/object/catalog"
	"strake/internal/partition"
	"strake/internal/partition/keys"
	"strake/internal/wait"
	"strake/internal/wire"
)

var errPolicyGone = errors.New("the policy is gone")

// grant is a stored policy of the table, as a front-end keeps it for ever: like one whose clocks stand still.
type grant struct {
	front      *front
	policy     int
	generation uint64
	version    credential.Version
}

// LookUp implements credential.Source.
func (g *grant) LookUp(ctx context.Context, old credential.Version, _ bool) (credential.Version, error) {
	rules, version, err := g.front.tables.Rules(ctx, account, tableName)
	if err == nil && (len(rules.Policies) == 0 || rules.Policies[0].ID != strconv.Itoa(g.policy)) {
		err = errPolicyGone
	}
	if err != nil {
		return old, err
	}
	return credential.Version{Scope: catalog.Tables.RulesScope(account, tableName), Number: version}, nil
}

// revoker replaces the table's one policy again and again, and uses the last few through any front-end.
// Meanwhile others delete and create the table, and its ranges split, merge and fail over.
type revoker struct {
	c      *cluster
	names  *tableNames
	random *rand.Rand

	asked, inForce int // The last policy that it has tried to set, and the last that it was told is in force.
	grants         []*grant
}

func revokeAndUse(ctx context.Context, c *cluster, names *tableNames, random *rand.Rand) {
	v := &revoker{c: c, names: names, random: random}
	for wait.Sleep(ctx, upTo(random, maxThinkTime)) == nil {
		step, cancel := context.WithTimeout(ctx, oneOf(random, 20*time.Millisecond, time.Second, time.Minute))
		if f := oneOf(random, c.fronts[:]...); len(v.grants) == 0 || random.IntN(4) == 0 {
			v.replacePolicy(step, f)
		} else {
			v.use(step, f, oneOf(random, v.grants...))
		}
		cancel()
	}
}

func (v *revoker) replacePolicy(ctx context.Context, f *front) {
	const keptGrants = 3
	v.asked++
	entry, err := f.tables.SetAccess(ctx, account, tableName, access.Rules{Policies: []access.Policy{{ID: strconv.Itoa(v.asked)}}})
	if err != nil {
		return
	}
	v.inForce = v.asked
	g := &grant{front: f, policy: v.asked, generation: entry.Generation}
	g.version, err = g.LookUp(ctx, credential.Version{}, true)
	if err == nil {
		v.grants = append(v.grants[max(0, len(v.grants)-keptGrants+1):], g)
	}
}

// use sends a command, or only an empty read, by a grant. The command may be for any generation of the table.
func (v *revoker) use(ctx context.Context, f *front, g *grant) {
	_, buriedTo := v.names.generations()
	checker, held := credential.NewChecker(f.executor, f.endpoint.Clock()), new(credential.Set)
	held.Add(&credential.Credential{Source: g}, g.version)
	var err error
	if command := oneOf(v.random, readLedger, writeLedger, nil); command == nil {
		err = checker.ConfirmAll(ctx, held)
	} else {
		key := keys.AppendEscaped(catalog.Tables.Prefix(account, tableName, g.generation), oneOf(v.random, tablePartitions...))
		if command == readLedger && v.random.IntN(2) == 0 {
			key = drawTableKey(v.random)
		}
		err = f.sendWith(ctx, checker, held, command, partition.Request{Key: key, Args: wire.Marshal(order{})})
	}
	switch {
	case errors.Is(err, errPolicyGone):
		v.c.count("requests revoked", 1)
	case err != nil:
	case g.policy < v.inForce:
		v.c.violation("revoked is refused", "policy %d admitted a request, after %d had replaced it", g.policy, v.inForce)
	case g.generation <= buriedTo:
		v.c.violation("revoked is refused", "policy %d admitted a request, after the delete of its table had returned", g.policy)
	default:
		v.c.count("requests admitted by a policy", 1)
	}
}

// sendWith is the front-end's loop, as far as it concerns credentials.
func (f *front) sendWith(ctx context.Context, checker *credential.Checker, held *credential.Set, command *partition.Command, request partition.Request) (err error) {
	sent := credential.Carried{From: held}
	for again := true; again; {
		if err = checker.Attach(ctx, &sent, &request); err != nil {
			break
		}
		_, err = f.executor.Execute(ctx, command, request)
		again, err = sent.Review(ctx, command, &request, err)
	}
	return err
}
