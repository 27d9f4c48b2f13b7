package route

import "github.com/quarrytide/tidemark/internal/system/transport"

// MethodRefound recovers the meta group. It is used at any version, since no upgrade can finish without that group.
const MethodRefound = transport.Open | 9
