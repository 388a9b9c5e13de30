// An SMTP connection. Anybody may send to a user of this server, and nobody to anyone else.

package main

import (
	"fmt"
	"io"
	"log"
	"time"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"
	"golang.org/x/sync/errgroup"
)

func smtpServer(db *store) *smtp.Server {
	server := smtp.NewServer(smtp.BackendFunc(func(conn *smtp.Conn) (smtp.Session, error) {
		return &smtpSession{db: db, conn: conn.Conn().(*smtpConn), recipients: map[string]account{}}, nil
	}))
	server.Domain = "localhost"
	server.MaxMessageBytes = maxMessageSize + 1 // go-smtp refuses a message that reaches this.
	server.MaxLineLength, server.MaxRecipients = maxMessageSize, 100
	server.ReadTimeout, server.WriteTimeout = 10*time.Minute, 10*time.Minute
	server.EnableSMTPUTF8, server.AllowInsecureAuth = true, true
	return server
}

type smtpSession struct {
	db         *store
	conn       *smtpConn
	sender     string
	recipients map[string]account // By address, so one who is named twice gets one copy.
}

func (s *smtpSession) Reset()                   { clear(s.recipients) }
func (s *smtpSession) Logout() error            { return nil }
func (s *smtpSession) AuthMechanisms() []string { return []string{sasl.Plain} }

func (s *smtpSession) Auth(mechanism string) (sasl.Server, error) {
	if mechanism != sasl.Plain {
		return nil, smtp.ErrAuthUnknownMechanism
	}
	return sasl.NewPlainServer(func(_, address, password string) error {
		return reply(s.db.account(address).checkPassword(password))
	}), nil
}

func (s *smtpSession) Mail(sender string, _ *smtp.MailOptions) error {
	s.sender = sender
	return nil
}

func (s *smtpSession) Rcpt(address string, _ *smtp.RcptOptions) error {
	recipient := s.db.account(address)
	err := recipient.checkExists()
	if err == nil {
		s.recipients[recipient.root.Name] = recipient
	}
	return reply(err)
}

// Data accepts a message only once a majority of the regions has every recipient's copy on disk.
func (s *smtpSession) Data(r io.Reader) (err error) {
	var sent []byte
	if _, isBDAT := r.(*io.PipeReader); isBDAT {
		sent, err = io.ReadAll(r)
	} else {
		sent, err = s.conn.readData()
	}
	if err != nil {
		return err
	}
	raw := append(fmt.Appendf(nil, "Return-Path: <%s>\r\nReceived: from localhost ([127.0.0.1]) by localhost; %s\r\n",
		s.sender, time.Now().Format(time.RFC1123Z)), sent...)
	// Each recipient has a commit of their own, because one over several groups would lock them all.
	var deliveries errgroup.Group
	deliveries.SetLimit(max(1, maxMessageSize/len(raw)))
	for _, recipient := range s.recipients {
		deliveries.Go(func() error { return recipient.deliver(raw) })
	}
	return reply(deliveries.Wait())
}

// reply makes every failure of the store a temporary one, so that the sender keeps the message.
func reply(err error) error {
	switch err {
	case nil:
		return nil
	case errBadLogin:
		return smtp.ErrAuthFailed
	case errAway:
		return &smtp.SMTPError{Code: 451, EnhancedCode: smtp.EnhancedCode{4, 2, 1}, Message: "The mailbox is not there at present. Try again later"}
	case errNoUser:
		return &smtp.SMTPError{Code: 550, EnhancedCode: smtp.EnhancedCode{5, 1, 1}, Message: "No such user here, and no mail is relayed"}
	}
	log.Print("SMTP: ", err)
	return &smtp.SMTPError{Code: 451, EnhancedCode: smtp.EnhancedCode{4, 3, 0}, Message: "The mail store is out of reach. Try again later"}
}
