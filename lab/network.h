// The sites' network namespaces, and the firewall that cuts things off. A site reaches the other
// only through its device "wan" (link.h). The host has a cable to each, which no site routes over.
#pragma once

#include "lab/layout.h"

namespace tidemark::lab {

Status build_network(const Layout& layout);
Status add_to_network(const Slot& slot, const Member& member);
// Removes whatever part of it exists.
Status remove_network(const Slot& slot);

// Packets are dropped as they arrive, so that no sender is told.
Status set_link_cut(const Slot& slot, bool cut);
Status set_isolated(const Slot& slot, const Members& members, bool isolated);

// Feeds `script` to a tool that reads its commands from standard input, inside a site.
Status configure_site(const Slot& slot, Site site, std::vector<std::string> tool,
                      std::string_view script);

}  // namespace tidemark::lab
