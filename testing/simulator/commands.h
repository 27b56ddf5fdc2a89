// The commands of random runs that change the group or rebuild a part of it. Each is a chore.
#pragma once

#include "simulator/mayhem.h"

namespace tidemark::simulator {

std::span<const Strike> all_commands();
// Adds what a promotion lost of the config, and attaches what is withheld.
void tidy_up(Mayhem& m);
// As `tidemark promote --at`, with a time on the console's wall clock.
Status promote_at(Chore& chore, Console& console, const config::Config& config, Nanos moment);

// --- edits.cc: each edits the config and reloads it, unless another edit is under way.
void grow_volume(Mayhem& m);
void add_volume(Mayhem& m);
void remove_volume(Mayhem& m);
void add_host(Mayhem& m);
void remove_host(Mayhem& m);
void change_setting(Mayhem& m);
void misplace_file(Mayhem& m);  // On one host, whose node restarts. Nothing is reloaded.
void reload_until_done(Mayhem& m, Chore& chore);

// --- unlisted_salvage.cc
// As `tidemark salvage` goes on if the deposed node cannot list its writes. The oracle checks it.
Status salvage_by_comparing(Cluster& cluster, Chore& chore, admin::Desk& desk,
                            const status::SiteStatus& deposed, const Part& part);

// --- disk_loss.cc
void lose_source_disk(Mayhem& m);
void replace_source_host(Mayhem& m);           // Whose old machine lives on.
void restore_source(Mayhem& m, Chore& chore);  // Until every shard serves.

}  // namespace tidemark::simulator
