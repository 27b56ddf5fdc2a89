// A scenario is one file that adds one command, with add_scenario().
#pragma once

#include <CLI/CLI.hpp>
#include <memory>

#include "bench/rig.h"

namespace tidemark::bench {

void add_rows(CLI::App& bench);
void add_ceilings(CLI::App& bench);
void add_cold(CLI::App& bench);
void add_steady(CLI::App& bench);
void add_burst(CLI::App& bench);
void add_resync(CLI::App& bench);
void add_latency(CLI::App& bench);
void add_outage(CLI::App& bench);
void add_idle(CLI::App& bench);
void add_promotion(CLI::App& bench);
void add_operations(CLI::App& bench);
void add_handover(CLI::App& bench);
void add_move(CLI::App& bench);
void add_bulk(CLI::App& bench);
void add_control(CLI::App& bench);
void add_transfer(CLI::App& bench);
void add_replay(CLI::App& bench);
void add_codec(CLI::App& bench);

// The customer's 60 hosts and 800 volumes.
Setup full_size(Nanos duration);

// What the defaults' hosts and rates are multiplied by: 1 on a machine with 32 cores or more.
double machine_scale();

// `defaults` are for 32 cores. Adds the options that change them, and prints the method and what
// `run` found. `summary` is both the command's help and the method's first line.
CLI::App& add_scenario(CLI::App& bench, const std::string& name, const std::string& summary,
                       Setup defaults, const std::function<Result<Figures>(const Setup&)>& run,
                       std::string (*in_words)(const Figures&) = to_text);

}  // namespace tidemark::bench
