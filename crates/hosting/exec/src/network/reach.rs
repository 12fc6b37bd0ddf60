//! The addresses that a container may reach, from which its routes and its filter are both made.

use std::net::Ipv4Addr;

use forklog_protocol::api::{LINK_LOCAL, Network};
use ipnet::Ipv4Net;

/// Clouds serve credentials here. Most use a link-local address, and the others are those of Alibaba
/// Cloud, of Azure's platform and of Oracle's older cloud.
pub const METADATA: [Ipv4Net; 4] = [
    LINK_LOCAL,
    Ipv4Net::new_assert(Ipv4Addr::new(100, 100, 100, 200), 32),
    Ipv4Net::new_assert(Ipv4Addr::new(168, 63, 129, 16), 32),
    Ipv4Net::new_assert(Ipv4Addr::new(192, 0, 0, 192), 32),
];

/// The helper would deliver the first two to the machine itself, and the last holds multicast.
pub const NEVER: [Ipv4Net; 3] = [
    Ipv4Net::new_assert(Ipv4Addr::UNSPECIFIED, 8),
    Ipv4Net::new_assert(Ipv4Addr::new(127, 0, 0, 0), 8),
    Ipv4Net::new_assert(Ipv4Addr::new(224, 0, 0, 0), 4),
];

pub fn is_metadata(network: Ipv4Net) -> bool {
    METADATA.iter().any(|it| it.contains(&network))
}

pub struct Reach {
    pub allowed: Vec<Ipv4Net>,
}

impl Reach {
    pub fn of(network: &Network) -> Self {
        let listed = match network {
            Network::None => &[][..],
            Network::Only(list) => list,
            Network::Out => &[Ipv4Net::default()],
        };
        Self { allowed: Ipv4Net::aggregate(&listed.to_vec()) }
    }

    /// Whether it has the way out, and not merely a list.
    pub fn is_open(&self) -> bool {
        self.allowed == [Ipv4Net::default()]
    }
}
