//! A demo that runs in this process.

use std::ops::Deref;

use anyhow::Result;

use crate::{Cluster, DemoOptions};

/// The WAN emulator and the nodes' parent. Dropping it stops every node; their data stays.
pub struct Demo {
    cluster: Cluster,
}

impl Demo {
    /// Returns once every node is ready.
    pub async fn start(options: DemoOptions) -> Result<Self> {
        Ok(Self { cluster: Cluster::attach(options.dir).await? })
    }
}

impl Deref for Demo {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}
