package rpc

import (
	"context"
	"encoding/binary"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"strake/internal/buffer"
)

// grpcMode moves the Data and Bulk lanes to gRPC, for comparison. With "streams",
// each call is a message on a long-lived stream. With "unary", commands and reads
// are calls of their own; appends stay on the stream, since they must keep their order.
//
// It is given every advantage: no protobuf, no greeting, our own sockets and
// buffers, fixed large windows, and workers whose stacks have already grown.
var grpcMode = os.Getenv("STRAKE_GRPC")

const (
	grpcPortOffset   = 1000
	grpcWindowBytes  = 64 << 20
	grpcBufferBytes  = 128 << 10
	grpcWorkers      = 256
	grpcQueuedCalls  = 8192
	grpcTrailerBytes = 8 + 2
)

var (
	grpcStream = grpc.StreamDesc{StreamName: "Calls", ServerStreams: true, ClientStreams: true}
	grpcLanes  sync.Map // grpcLaneKey to func() *grpcLane.
)

// grpcMessage is head, body, call ID and tag, in that order.
type grpcMessage struct {
	frame
	head []byte
	done Done
}

type grpcCodec struct{}

func (grpcCodec) Name() string { return "strake" }

func (grpcCodec) Marshal(v any) (mem.BufferSlice, error) {
	m := v.(*grpcMessage)
	var body mem.Buffer = mem.SliceBuffer(m.body)
	if m.bodyOwned {
		body = mem.NewBuffer(&m.body, grpcPool{})
	}
	trailer := binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(make([]byte, 0, grpcTrailerBytes), m.id), m.tag)
	return mem.BufferSlice{mem.SliceBuffer(m.head), body, mem.SliceBuffer(trailer)}, nil
}

func (grpcCodec) Unmarshal(data mem.BufferSlice, v any) error {
	size := data.Len() - grpcTrailerBytes
	if size < 0 {
		return Errorf(Invalid, "a message is too short")
	}
	b := buffer.Get(data.Len())
	data.CopyTo(b)
	v.(*grpcMessage).frame = frame{id: binary.LittleEndian.Uint64(b[size:]), tag: binary.LittleEndian.Uint16(b[size+8:]), body: b[:size], bodyOwned: true}
	return nil
}

type grpcPool struct{}

func (grpcPool) Get(size int) *[]byte { b := buffer.Get(size); return &b }
func (grpcPool) Put(b *[]byte)        { buffer.Put(*b) }

func grpcAddr(addr string) string {
	host, port, _ := net.SplitHostPort(addr)
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+grpcPortOffset))
}

func (e *Endpoint) listenGRPC(bind string) error {
	listener, err := e.network.Listen(grpcAddr(bind))
	if err != nil {
		return err
	}
	server := grpc.NewServer(grpc.ForceServerCodecV2(grpcCodec{}), grpc.NumStreamWorkers(grpcWorkers),
		grpc.MaxRecvMsgSize(2*MaxBodyBytes), grpc.ReadBufferSize(grpcBufferBytes), grpc.WriteBufferSize(grpcBufferBytes),
		grpc.StaticStreamWindowSize(grpcWindowBytes), grpc.StaticConnWindowSize(grpcWindowBytes))
	stream := grpcStream
	stream.Handler = e.serveGRPCStream
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "s", Streams: []grpc.StreamDesc{stream}, Methods: []grpc.MethodDesc{{MethodName: "Call", Handler: e.serveGRPCCall}},
	}, nil)
	context.AfterFunc(e.ctx, server.Stop)
	go func() { _ = server.Serve(listener) }()
	return nil
}

func (e *Endpoint) dispatchGRPC(request frame, replies chan<- *grpcMessage) {
	e.dispatch(request.tag, Call{owned: request.body, local: func(reply Reply, err error) {
		f := frame{id: request.id, body: reply.Body, bodyOwned: reply.owned}
		if err != nil {
			f.tag, f.body = uint16(CodeOf(err)), []byte(err.Error())
		}
		select {
		case replies <- &grpcMessage{frame: f}:
		default: // The caller's deadline deals with it.
		}
	}}, request.body)
}

func (e *Endpoint) serveGRPCCall(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
	var request grpcMessage
	if err := decode(&request); err != nil {
		return nil, err
	}
	replies := make(chan *grpcMessage, 1)
	e.dispatchGRPC(request.frame, replies)
	return <-replies, nil
}

func (e *Endpoint) serveGRPCStream(_ any, stream grpc.ServerStream) error {
	replies := make(chan *grpcMessage, grpcQueuedCalls)
	go pumpGRPC(stream.Context(), replies, stream.SendMsg)
	var request grpcMessage
	for {
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		e.dispatchGRPC(request.frame, replies)
	}
}

// pumpGRPC exists because SendMsg may block, and may not be called concurrently.
func pumpGRPC(ctx context.Context, messages <-chan *grpcMessage, send func(any) error) {
	for {
		select {
		case m := <-messages:
			if send(m) != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

type grpcLaneKey struct {
	peer *Peer
	lane Lane
}

// grpcLane is the calling end of one connection.
type grpcLane struct {
	ctx  context.Context
	conn *grpc.ClientConn
	idle chan *grpcMessage // Workers wait here for unary calls.

	mu      sync.Mutex
	queue   chan *grpcMessage // Nil while there is no stream.
	pending map[uint64]Done
	lastID  uint64
}

func (p *Peer) sendGRPC(method Method, head, body []byte, done Done) {
	key := grpcLaneKey{p, method.Lane}
	open, ok := grpcLanes.Load(key)
	if !ok {
		open, _ = grpcLanes.LoadOrStore(key, sync.OnceValue(p.newGRPCLane))
	}
	l := open.(func() *grpcLane)()
	m := &grpcMessage{frame{tag: method.ID, body: body}, append([]byte(nil), head...), done}
	if isAppend := method.ID == 0x0201 || method.ID == 0x0202; grpcMode == "unary" && !isAppend {
		select {
		case l.idle <- m:
		default:
			go l.work(m)
		}
	} else if !l.enqueue(m) {
		done(Reply{}, Errorf(Busy, "too much is already queued for %s", p.addr))
	}
}

func (p *Peer) newGRPCLane() *grpcLane {
	conn, err := grpc.NewClient("passthrough:///"+grpcAddr(p.addr),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(p.endpoint.network.Dial),
		grpc.WithDisableRetry(), grpc.WithIdleTimeout(0), grpc.WithReadBufferSize(grpcBufferBytes), grpc.WithWriteBufferSize(grpcBufferBytes),
		grpc.WithStaticStreamWindowSize(grpcWindowBytes), grpc.WithStaticConnWindowSize(grpcWindowBytes),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: redialPause, Multiplier: 1, MaxDelay: time.Second}, MinConnectTimeout: dialTimeout,
		}),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(grpcCodec{}), grpc.MaxCallRecvMsgSize(2*MaxBodyBytes)))
	if err != nil {
		panic(err)
	}
	return &grpcLane{ctx: p.endpoint.ctx, conn: conn, idle: make(chan *grpcMessage)}
}

func (l *grpcLane) work(m *grpcMessage) {
	for ; ; m = <-l.idle {
		var reply grpcMessage
		if err := l.conn.Invoke(context.Background(), "/s/Call", m, &reply); err != nil {
			m.done(Reply{}, Errorf(Unknown, "%v", err))
		} else {
			reply.deliver(m.done)
		}
	}
}

func (m *grpcMessage) deliver(done Done) {
	if m.tag == 0 {
		done(Reply{m.body, true}, nil)
	} else {
		done(Reply{}, &Error{Code(m.tag), string(m.body)})
	}
}

func (l *grpcLane) enqueue(m *grpcMessage) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queue == nil {
		l.queue, l.pending = make(chan *grpcMessage, grpcQueuedCalls), map[uint64]Done{}
		go l.runStream(l.queue)
	}
	l.lastID++
	m.id = l.lastID
	select {
	case l.queue <- m:
		l.pending[m.id] = m.done
		return true
	default:
		return false
	}
}

func (l *grpcLane) runStream(queue <-chan *grpcMessage) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	code := Unreachable
	stream, err := l.conn.NewStream(ctx, &grpcStream, "/s/Calls")
	if err == nil {
		code = Unknown
		go pumpGRPC(ctx, queue, stream.SendMsg)
	}
	var reply grpcMessage
	for err == nil {
		if err = stream.RecvMsg(&reply); err == nil {
			l.mu.Lock()
			done := l.pending[reply.id]
			delete(l.pending, reply.id)
			l.mu.Unlock()
			reply.deliver(done)
		}
	}
	l.mu.Lock()
	pending := l.pending
	l.queue, l.pending = nil, nil
	l.mu.Unlock()
	for _, done := range pending {
		done(Reply{}, Errorf(code, "%v", err))
	}
}
