//! Turns E2B's rules for a sandbox's network into a session's, or refuses them.

use forklog_protocol::api::Network;
use serde::Deserialize;
use serde_json::Value;

use crate::refusal::{Refusal, Result};

const EVERYTHING: &str = "0.0.0.0/0";

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Rules {
    allow_public_traffic: Option<bool>,
    allow_out: Option<Vec<String>>,
    deny_out: Option<Vec<String>>,
    #[serde(flatten)]
    others: serde_json::Map<String, Value>,
}

impl Rules {
    pub fn is_private(&self) -> bool {
        self.allow_public_traffic == Some(false)
    }

    /// `None` leaves it to the cluster's default.
    pub fn network(&self, allows_internet: Option<bool>) -> Result<Option<Network>> {
        // A forwarded port always reaches the sandbox's loopback.
        let is_met = |name: &str, value: &Value| name == "exposeLocalhostPorts" && *value == true;
        if let Some((name, _)) =
            self.others.iter().find(|(name, it)| !is_empty(it) && !is_met(name, it))
        {
            return Err(Refusal::not_served(format!("network.{name}")));
        }
        let [allowed, denied] =
            [&self.allow_out, &self.deny_out].map(|it| it.as_deref().unwrap_or_default());
        if let Some(part) = denied.iter().find(|it| *it != EVERYTHING) {
            return Err(Refusal::not_served(format!(
                "{part:?} in network.denyOut, which takes only {EVERYTHING}"
            )));
        }
        let is_address =
            |it: &&String| it.chars().all(|it| it.is_ascii_digit() || "./".contains(it));
        if let Some(name) = allowed.iter().find(|it| !is_address(it)) {
            return Err(Refusal::not_served(format!(
                "{name:?} in network.allowOut, which takes only IPv4 networks"
            )));
        }
        let denies_rest = allows_internet == Some(false) || !denied.is_empty();
        Ok(match (denies_rest, allowed) {
            (true, []) => Some(Network::None),
            (true, _) => Some(allowed.join(",").parse()?),
            (false, []) => allows_internet.map(|_| Network::Out),
            (false, _) => Some(Network::Out),
        })
    }
}

/// Whether an option asks for nothing.
pub fn is_empty(value: &Value) -> bool {
    value.is_null()
        || value.as_array().is_some_and(Vec::is_empty)
        || value.as_object().is_some_and(|it| it.values().all(Value::is_null))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_rule_is_enforced_or_refused_by_name() {
        let outcome = |rules, internet| match serde_json::from_value::<Rules>(rules)
            .unwrap()
            .network(internet)
        {
            Ok(network) => network.map_or("default".into(), |it| it.to_string()),
            Err(refusal) => refusal.message,
        };
        assert_eq!(outcome(json!({ "rules": {} }), None), "default");
        assert_eq!(outcome(json!({}), Some(true)), "out");
        assert_eq!(outcome(json!({}), Some(false)), "none");
        assert_eq!(outcome(json!({ "denyOut": [EVERYTHING] }), Some(true)), "none");
        assert_eq!(outcome(json!({ "allowOut": ["192.0.2.0/24"] }), Some(false)), "192.0.2.0/24");
        assert!(
            outcome(json!({ "allowOut": ["a.example"] }), None)
                .contains("\"a.example\" in network.allowOut")
        );
        assert!(outcome(json!({ "denyOut": ["192.0.2.1"] }), None).contains("network.denyOut"));
        assert!(
            outcome(json!({ "maskRequestHost": "x" }), None).contains("network.maskRequestHost")
        );
    }
}
