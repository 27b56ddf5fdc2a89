// A call to this service reaches nobody and tells nothing. It sets up a connection ahead of need:
// while its channel lives, the next call to any other service of that node may take the connection
// over, and so save a handshake. The callee waits a few seconds for that.
#pragma once

namespace tidemark::env {

inline constexpr const char* kSpareService = "spare";

}  // namespace tidemark::env
