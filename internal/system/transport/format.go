package transport

// This is version 4 of the peer protocol. Fixed-width integers are little-endian unless stated.
//
// Peers use the node's one port. A connection whose first byte is not 0xD7 goes to the HTTP server.
//
//  1. The dialler sends 8 bytes: 0xD7, TMARK, the handshake's version, which is 4, and L (live), B (bulk) or O (open). A node hangs
//     up on another version, and logs both. A node that cannot dial a bulk connection sends its peer a ticket of 16 bytes, by method
//     63. The peer dials with R and the ticket, and the asker then begins at this step on that connection. T asks a third node for a
//     tunnel. After step 3 the dialler sends a member's address as a text, and gets one more verdict. It then begins at this step
//     with that member, inside the tunnel.
//  2. TLS 1.3 follows, with a certificate from each end. Both must show the Ed25519 key whose seed is HKDF-SHA256 of the cluster
//     secret, or of a second one that the other end accepts, with no salt and the info tidemark peer key v1. Names and dates are
//     ignored. Anyone who can reach the port can test guesses at the secret against that public key, so the secret must be random.
//  3. The dialler, then the acceptor, sends a hello: its incarnation (8 bytes, random for each process), the number of its run (8),
//     its node id (4), its lineage (4), its number of moves (4), the version at which it runs and the last that it knows (1 and 1),
//     and four texts, each after its length (2): its cluster's id, its store's token, its own address, and the address it has for
//     the other end. Two lists of gaps in its log's seqs follow: those of starts without a quorum, and the others. Each has a count
//     (1), and the seq before and after each gap (8 and 8). The acceptor, then the dialler, sends a verdict, which is one more text:
//     why it refuses the connection, or nothing. A bulk connection then carries HTTP/1.1, and the others carry frames.
//  4. If two different nodes know each other by their advertised addresses, a live connection can carry the requests of both. The
//     end with the higher incarnation sends one byte: 1 to use it, or 0 if the pair has a connection already. Any other connection
//     carries only the dialler's requests.
//
// An open connection is for any holder of the secret, and carries only the methods with the bit 0x80. With those a starting node
// asks who is at an address, has the cluster created, or has a member pass a request on to the meta leader. A node makes or accepts
// the other two kinds only once it has joined or has begun a run, and only with members of its own cluster and lineage.
//
// Runs are ordered by their numbers, and then by their incarnations. A member is at the address of its latest known run. An earlier
// run is refused, and so is a later one while the last is still connected. A node's moves count the changes of its address. It is
// refused if the catalog has it at another address with more moves.
//
// A node's lineage is zero in a new cluster, and becomes a random number whenever the whole cluster starts at new addresses. It is
// the part of the cluster's id that tells a clone from its original.
//
// A frame is its body's length (4 bytes, at most 64 MiB), kind (1), method (1), call id (8) and body.
//
// The kinds have these bodies:
//   - 1 message, 2 request, 3 reply: The method's own.
//   - 4 error: Text.
//   - 5 ping: Three times of 8 bytes, in nanoseconds: the sender's stamp (0: no answer wanted), the stamp that it answers (0: none),
//     and how long that answer was held.
//   - 6 too large: Text. It stands for a reply that was over the limit, and the call is not repeated.
//   - 7 start: The kind (1) and the body's length (4) of a frame that comes in parts. It ends any earlier such frame.
//   - 8 part: The next bytes of that frame's body.
//   - 9 runs: For each run that the sender has learnt of since its last such frame: the node's id (4), the run's number (8), its
//     incarnation (8), and its address as a text. It precedes every frame that was queued after the sender learnt of them.
//   - 10 version: The sender's version (1), if that is above the first. It precedes every frame that was sent at that version.
//
// Frames wait for a link in three lanes. A write takes all that is urgent, and about 128 KiB of each other lane. A request whose
// caller has given up is dropped from its lane.
//
// The lanes carry:
//   - Urgent: Raft's messages other than appends, errors, and the calls and replies of methods with the bit 0x40 that are under 1
//     MiB. They may overtake any other frame.
//   - Ordinary: Other calls, replies and appends under 32 KiB. They arrive in order, and before any heavy frame that was queued
//     later.
//   - Heavy: The rest, in parts, and a group's later appends until its follower has acknowledged them. They arrive in order.
//
// Method 0x43 reserves room for a large transaction, or gives it back (claim in internal/cluster/route). The reply is one byte: 0 if
// there is room, and 1 if there was none in time.
//
// Method 0x48 confirms reads. Its integers are big-endian, of 8 bytes. The request lists a range, a replica and a term for each
// read. The reply has the last version of the catalog that took a right away, or all ones if the node does not know it, and then a
// byte for each read: 1 if that replica is confirmed and in that term. From version 5, a term whose highest bit is set stands for a
// generation of the meta group, and the byte is 1 if the replica is confirmed, has that generation, and has logged no later one.
// Method 20 passes a read to its leader (Reading and tenure in internal/cluster/route).
//
// Method 9 asks about the copies of a lost range, reads one, or has a node found its successor (Question in
// internal/cluster/recovery).
//
// Method 0 asks a node to pass a call on. Its body is the timeout in nanoseconds (8 bytes), the method (1), the length of the
// address (2), the address and the call's body. The reply ends in one byte that says what precedes it: 0 the far node's reply, 1 its
// error, 2 why the call was not sent, 3 why no answer came, 4 nothing, because the reply was too large. With an empty body, method 0
// only answers. With an empty address, the call's body is a hello, and the addressee answers with its own hello or with its refusal.
// A node has such a call passed on before it uses a route through a third node, so both ends judge each other as they would in a
// handshake.
//
// The limits and timers are:
//   - Pings: While there is traffic, a pending call or an unanswered ping: every 100 ms, or with the next write up to 100 ms later.
//     Then every 500 ms, for 3 s.
//   - Silence: After 1 s of pings without a byte from the peer, the connection is closed and calls are refused.
//   - Relays: While calls to a peer are refused, another peer is asked every 50 ms to reach it. Once one has, calls go through that
//     peer until the link is back. One-way messages are never passed on.
//   - Dialling: 1 s to connect and 3 s for the handshake. Calls wait for the first dial, and up to 300 ms for a redial after a
//     break.
//   - Redialling: At most 250 ms apart, until nobody has asked for the address for 30 s.
//   - Waiting for one peer: At most 80 MiB of frames and 131,072 calls. Heavy frames may take 72 MiB of that, and the kernel holds
//     128 KiB more. A node with a small --memory-limit drops one-way messages sooner: at 512 MiB, once a lane has 16 MiB of them.
//   - A command in a Raft log: At most 58 MiB, so that a frame can always carry it. A larger one is refused for good, and logged.
//   - Spacing of writes to one peer: Writes go out at once while the node makes at most 1,000 a second for each core, or 4,000 if
//     that is more. Above that rate they are up to 5 ms apart, or a third of that on links that carry Raft's messages. A
//     link waits only if it has lately had a frame in each such gap. Reads and their questions never wait, and are not
//     counted. Method 24, which is a commit for the log that no client waits for, goes with the link's next write, or
//     within 100 ms.
