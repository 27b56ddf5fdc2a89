// Listening on a host that may be a name.
#pragma once

#include "os/names.h"

namespace tidemark::os {

// Non-blocking sockets that listen on each of the host's addresses which this machine has. Debian
// gives a machine's own name a loopback address that only the machine itself sees, so such a name
// stands for every interface's addresses too. Blocks for the look-up.
Result<std::vector<boost::asio::ip::tcp::acceptor>> listen_on(boost::asio::io_context& context,
                                                              const config::Address& address);

}  // namespace tidemark::os
