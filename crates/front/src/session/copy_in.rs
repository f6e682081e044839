//! `COPY ... FROM STDIN`. All the data is gathered first, and is then one call like any other.

use std::sync::Arc;

use tidemark_sql::{CopyFormat, CopyOptions};
use tidemark_value::{SqlError, sqlstate};

use super::pending::Style;
use super::settle::Ending;
use super::{Failure, Session};
use crate::errors;
use crate::protocol::{Hangup, reply, tag};
use tidemark_executor::{CopyData, Input, Statement};

impl Session {
    pub(super) async fn copy_in(&mut self, table: &str, insert: &str, options: &CopyOptions) -> Result<(), Failure> {
        if self.is_read_only() {
            return Err(errors::read_only("COPY FROM").into());
        }
        // The client sends nothing until it has every earlier answer.
        self.settle(Ending::Open).await?;
        let description = self.describe(Statement::plain(insert)).await.map_err(|mut error| {
            error.position = None;
            error
        })?;
        let parameters = description.parameters.clone();
        let binary = options.format == CopyFormat::Binary;
        reply::copy_response(&mut self.socket.output, reply::COPY_IN, binary, parameters.len());
        self.flush().await?;

        let data = self.gather().await?.into();
        let input = Input::Copy(Box::new(CopyData { table: table.to_owned(), options: options.clone(), data }));
        let statement = Arc::new(Statement { text: insert.to_owned(), parameters, results: None });
        Ok(self.note_call(statement, input, Some(true), Style::CopyIn)?)
    }

    async fn gather(&mut self) -> Result<Vec<u8>, Failure> {
        let mut data = Vec::new();
        loop {
            let Some(frame) = self.socket.buffered_frame(self.front.limits.message_bytes_max)? else {
                self.read().await?;
                if self.registration.signals.take_cancel() {
                    return Err(errors::cancelled().into());
                }
                continue;
            };
            match frame.tag {
                tag::COPY_DATA => {
                    self.hold(frame.body.len())?;
                    data.extend_from_slice(&frame.body);
                }
                tag::COPY_DONE => return Ok(data),
                tag::COPY_FAIL => {
                    let message = format!("COPY from stdin failed: {}", String::from_utf8_lossy(&frame.body));
                    return Err(SqlError::new(sqlstate::QUERY_CANCELED, message).into());
                }
                // Drivers send these behind an Execute without knowing that it is a COPY.
                tag::FLUSH | tag::SYNC => {}
                other => return Err(Hangup::violation(format!("unexpected message type {other} during COPY")).into()),
            }
        }
    }
}
