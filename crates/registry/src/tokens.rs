//! Logs in to a registry one request at a time.
//!
//! The library logs in by itself, but hides what goes wrong. If a rate limit turns one of its two
//! requests away, it carries on with no password, and the registry's refusal looks like a wrong one.

use forklog_core::{Error, Result};
use forklog_protocol::api::Login;
use http_auth::parse_challenges;
use oci_client::token_cache::RegistryTokenType as Token;
use reqwest::header::WWW_AUTHENTICATE;
use reqwest::{RequestBuilder, Response, StatusCode};

use crate::connection::{SILENCE_TIMEOUT, cause_of, persist};

/// What to send with requests for a repository, if the registry at `url` asks for anything.
pub async fn fetch(url: &str, repository: &str, login: Option<&Login>) -> Result<Option<Token>> {
    let client =
        reqwest::Client::builder().timeout(SILENCE_TIMEOUT).build().map_err(unreachable)?;
    let response = persist(|| send(client.get(format!("{url}/v2/")))).await?;
    let header = response.headers().get(WWW_AUTHENTICATE).and_then(|it| it.to_str().ok());
    let challenges = header.and_then(|it| parse_challenges(it).ok()).unwrap_or_default();
    let Some(bearer) = challenges.iter().find(|it| it.scheme.eq_ignore_ascii_case("bearer")) else {
        return Ok(login.map(|it| Token::Basic(it.username.clone(), it.password.clone())));
    };
    let field = |name: &str| {
        let found = bearer.params.iter().find(|(own, _)| own.eq_ignore_ascii_case(name));
        found.map(|(_, value)| value.to_unescaped())
    };
    let realm = field("realm").ok_or_else(|| Error::invalid("it names no token service"))?;
    let query =
        [("scope", Some(format!("repository:{repository}:pull"))), ("service", field("service"))];
    let ask = || async {
        let request = client.get(&realm).query(&query);
        let request = match login {
            Some(login) => request.basic_auth(&login.username, Some(&login.password)),
            None => request,
        };
        match send(request).await? {
            response if response.status().is_success() => {
                response.json().await.map_err(unreachable)
            }
            response => Err(Error::denied(format!("its token service says {}", response.status()))),
        }
    };
    persist(ask).await.map(|token| Some(Token::Bearer(token)))
}

async fn send(request: RequestBuilder) -> Result<Response> {
    let response = request.send().await.map_err(unreachable)?;
    match response.status() {
        status if status == StatusCode::TOO_MANY_REQUESTS || status.is_server_error() => {
            Err(Error::unavailable(format!("it says {status}")))
        }
        _ => Ok(response),
    }
}

fn unreachable(cause: reqwest::Error) -> Error {
    Error::unavailable(cause_of(&cause))
}
