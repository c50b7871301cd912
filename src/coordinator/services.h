#pragma once

#include "base/scratch_pool.h"
#include "coordinator/change/file_names.h"
#include "coordinator/cluster_view.h"
#include "coordinator/copy_locations.h"
#include "coordinator/query_log.h"
#include "coordinator/scan/dispatcher.h"
#include "coordinator/signals.h"
#include "exec/loader.h"
#include "meta/client.h"
#include "sql/engine.h"

namespace varve::coordinator {

// What all sessions of a coordinator share.
struct Services {
  meta::Client& meta;
  sql::Engine& engine;
  exec::Loader& loader;
  Dispatcher& dispatcher;
  QueryLog& queries;
  ClusterView& cluster;
  Signals& signals;
  FileNames& file_names;
  ScratchPool& spool_folders;
  CopyLocations copy_locations;
};

}  // namespace varve::coordinator
