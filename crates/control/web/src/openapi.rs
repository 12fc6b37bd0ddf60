//! The OpenAPI description, made from the types of the calls.

use std::collections::BTreeMap;

use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use bytes::Bytes;
use forklog_core::Error;
use forklog_net::{Credentials, authenticate};
use forklog_protocol::api::*;
use forklog_protocol::{Access, Attempt, Call};
use serde_json::{Value, json};
use utoipa::{IntoParams, ToSchema};

use crate::archives::{Export, ImportQuery};
use crate::streams::access_to;

pub fn routes(credentials: &Credentials) -> axum::Router {
    let (credentials, text) = (credentials.clone(), Bytes::from(format!("{:#}\n", document())));
    let serve = async move |headers: HeaderMap| {
        authenticate(&credentials, &headers).map(|_| ([(CONTENT_TYPE, "application/json")], text))
    };
    axum::Router::new().route("/openapi.json", get(serve))
}

fn document() -> Value {
    let mut api = Api::default();
    api.call::<Create>().call::<Resume>().call::<Save>().call::<Pause>().call::<ShowUnsaved>();
    api.call::<MergeMany>().call::<RollBack>();
    api.call::<Fork>().call::<Spawn>().call::<Merge>().call::<Commit>().call::<Renew>();
    api.call::<RenewMany>().call::<ShowLease>().call::<ShowNotices>();
    api.call::<Delete>().call::<DeleteBase>().call::<Trim>().call::<Gc>();
    api.call::<ListSessions>().call::<Show>().call::<Log>().call::<Graph>();
    api.call::<Pull>().call::<ListBases>().call::<ShowBase>().call::<DiskUsage>();
    api.call::<ListFiles>().call::<ReadFile>().call::<DiffFiles>().call::<Check>();
    api.call::<ClusterStatus>().call::<ListHosts>().call::<AddShards>().call::<DrainHost>();
    // Its answer holds an `exec`, whose schema would later replace the one that has `attempt`.
    api.call::<ListBackground>();
    api.call::<Exec>().call::<ReadOutput>().call::<WriteInput>().call::<KillCommand>();
    api.call::<ControlCommand>();
    api.call::<PlanBuild>().call::<Build>().call::<ListBuildCache>();
    api.call::<Put>().call::<Get>().channels();
    api.call::<StartServices>().call::<ListProcesses>().forward();
    api.call::<Label>().call::<ShowQuota>().call::<SetQuota>().call::<LeaveQueue>();
    api.call::<ShowOverview>().call::<ShowTop>();
    api.archives();
    let failure = json!({
        "type": "object", "required": ["error"], "properties": { "error": api.schema::<Error>() },
    });
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "forklog",
            "version": env!("CARGO_PKG_VERSION"),
            "description": "Any server answers any call. After `unavailable`, or no answer, send \
                the same request again, with the same key.",
        },
        "security": [{ "token": [] }],
        "paths": api.paths,
        "components": {
            "schemas": api.schemas,
            "securitySchemes": { "token": { "type": "http", "scheme": "bearer" } },
            "responses": { "Failure": {
                "description": "The error's kind says what to do next.",
                "content": { "application/json": { "schema": failure } },
            }},
        },
    })
}

#[derive(Default)]
struct Api {
    paths: BTreeMap<String, Value>,
    schemas: BTreeMap<String, Value>,
}

impl Api {
    fn call<C: Call<Reply: ToSchema> + ToSchema>(&mut self) -> &mut Self {
        let (request, reply) = (self.json::<C>(), self.json::<C::Reply>());
        if Attempt::CALLS.contains(&C::NAME) {
            let attempt = self.schema::<Attempt>();
            self.schemas.entry(C::name().into()).or_default()["properties"]["attempt"] = attempt;
        }
        let description = self.schemas[&*C::name()]["description"].clone();
        self.operation(C::NAME, C::ACCESS, description, request, reply);
        self
    }

    fn forward(&mut self) {
        self.call::<ForwardPort>().paths.entry("/v1/forward".into()).or_default()["get"] = json!({
            "operationId": "forward_connect",
            "description": "Connects to the port, as a WebSocket. Binary messages of up to 64 KiB \
                carry the bytes, and an empty one ends its direction. A text message is an error.",
            "x-access": ForwardPort::ACCESS,
            "parameters": ForwardPort::into_params(|| None),
            "responses": {
                "101": { "description": "Connected." },
                "default": { "$ref": "#/components/responses/Failure" },
            },
        });
    }

    fn channels(&mut self) {
        for channel in Channel::ALL {
            let description = format!(
                "{} It is a WebSocket, with messages as for `forward`. An offset has eight bytes, \
                the highest first.",
                channel.description()
            );
            self.paths.entry(format!("/v1/{}", channel.name())).or_default()["get"] = json!({
                "operationId": channel.name().replace('/', "_"),
                "description": description,
                "x-access": access_to(channel),
                "parameters": ChannelQuery::into_params(|| None),
                "responses": {
                    "101": { "description": "Connected." },
                    "default": { "$ref": "#/components/responses/Failure" },
                },
            });
        }
    }

    fn archives(&mut self) {
        let (tar, imported) = (json!({ "application/x-tar": {} }), self.json::<Imported>());
        let description =
            "Makes a base of an uncompressed tar archive, or of a container image in one.".into();
        let import = self.operation("import", Access::Write, description, tar.clone(), imported);
        import["parameters"] = json!(ImportQuery::into_params(|| None));

        let request = self.json::<Export>();
        let description = self.schemas["Export"]["description"].clone();
        let export = self.operation("export", Access::Read, description, request, tar);
        export["responses"]["200"]["headers"] = json!({
            "forklog-at": {
                "description": "The exact position or base.", "schema": { "type": "string" },
            },
            "forklog-restricted": {
                "description": "How many paths are left out, or lack a setuid bit or an xattr.",
                "schema": { "type": "integer" },
            },
        });
    }

    fn operation(
        &mut self,
        name: &str,
        access: Access,
        description: Value,
        request: Value,
        reply: Value,
    ) -> &mut Value {
        assert!(description.is_string(), "`{name}` needs a doc comment");
        let post = json!({
            "operationId": name.replace(['/', '-'], "_"),
            "description": description,
            "x-access": access,
            "requestBody": { "required": true, "content": request },
            "responses": {
                "200": { "description": "Done.", "content": reply },
                "default": { "$ref": "#/components/responses/Failure" },
            },
        });
        &mut self.paths.entry(format!("/v1/{name}")).or_insert(json!({ "post": post }))["post"]
    }

    fn json<T: ToSchema>(&mut self) -> Value {
        json!({ "application/json": { "schema": self.schema::<T>() } })
    }

    /// Adds `T` and the types in it, and refers to it.
    fn schema<T: ToSchema>(&mut self) -> Value {
        let mut all = vec![(T::name().into_owned(), T::schema())];
        T::schemas(&mut all);
        self.schemas.extend(all.into_iter().map(|(name, schema)| (name, json!(schema))));
        json!({ "$ref": format!("#/components/schemas/{}", T::name()) })
    }
}

#[cfg(test)]
mod tests {
    /// `UPDATE_DOCS=1` rewrites the file.
    #[test]
    fn the_copy_in_the_docs_is_current() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/openapi.json");
        if std::env::var_os("UPDATE_DOCS").is_some() {
            std::fs::write(path, format!("{:#}\n", super::document())).unwrap();
        }
        let copy: serde_json::Value = std::fs::read_to_string(path).unwrap().parse().unwrap();
        assert!(copy == super::document(), "run `UPDATE_DOCS=1 cargo test -p forklog-web`");
    }
}
